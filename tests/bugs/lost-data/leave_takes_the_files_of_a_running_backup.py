"""A dataset that is deleted during a backup still belongs to that backup. So its holders leave only when that ends."""

import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import verdict

COUNT = 12


def dataset_away_from_the_voters():
    ids, voters = nodes.ids(), nodes.status()["voters"]
    for seed in range(500):
        dataset = nodes.upload(table := sites(30, seed))
        files = [path for path in nodes.directory.glob("node-*/datasets/*") if not path.suffix]
        holders = {int(path.parts[-3].removeprefix("node-")) for path in files if path.read_bytes() == table}
        if len(holders) == 3 and not any(node == 0 or ids[node] in voters for node in holders):
            return dataset, table, holders
    raise AssertionError("every dataset is on a voter")


with ThreadPoolExecutor(3) as pool, Nodes(COUNT, seeds=3) as nodes:
    nodes.found()
    nodes.restart(*range(3, COUNT))
    nodes.await_voters(5)
    dataset, table, holders = dataset_away_from_the_voters()
    bearer = {"Authorization": f"Bearer {nodes.token}"}
    urllib.request.urlopen(urllib.request.Request(f"{nodes.urls[0]}/v1/backup/ledger?hold=7", headers=bearer)).read()
    nodes.request("DELETE", f"/v1/datasets/{dataset}")
    leaving = [pool.submit(nodes.command, "leave", nodes.addresses[node]) for node in holders]
    for node in holders:
        wait_until(lambda node=node: nodes.has_exited(node) or "a backup" in nodes.log(node).read_text(), "a reason")
    time.sleep(1)
    fetched = patiently(lambda: nodes.request("GET", f"/v1/backup/datasets/{dataset}?hold=7").encode(), 5)
    nodes.request("DELETE", "/v1/backup/holds/7")
    assert [it.result().returncode for it in leaving] == [0] * 3, [it.result().stderr for it in leaving]

verdict(fetched != table, f"while its holders leave, the backup gets {'the dataset' if fetched == table else fetched}")
