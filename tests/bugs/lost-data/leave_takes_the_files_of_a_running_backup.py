"""A dataset that is deleted during a backup still belongs to that backup. So its holders leave only when that ends."""

import time
import urllib.request

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import verdict

COUNT = 18


def dataset_away_from_the_voters():
    ids, voters = nodes.ids(), nodes.status()["voters"]
    for seed in range(500):
        dataset = nodes.upload(table := sites(30, seed))
        files = [path for path in nodes.directory.glob("node-*/datasets/*") if not path.suffix]
        holders = {int(path.parts[-3].removeprefix("node-")) for path in files if path.read_bytes() == table}
        if len(holders) == 3 and not any(node == 0 or ids[node] in voters for node in holders):
            return dataset, table, holders
    raise AssertionError("every dataset is on a voter")


with Nodes(COUNT, seeds=3) as nodes:
    nodes.found()
    nodes.restart(*range(3, COUNT))
    wait_until(lambda: (it := nodes.status()["can_lose"])["nodes"] == 2 and not it["voters_are_moving"], "five voters")
    dataset, table, holders = dataset_away_from_the_voters()
    bearer = {"Authorization": f"Bearer {nodes.token}"}
    urllib.request.urlopen(urllib.request.Request(f"{nodes.urls[0]}/v1/backup/ledger?hold=7", headers=bearer)).read()
    nodes.request("DELETE", f"/v1/datasets/{dataset}")
    ids = nodes.ids()
    for node in holders:
        nodes.request("POST", f"/v1/nodes/{ids[node]}/leave", b"")
    for node in holders:
        wait_until(lambda node=node: nodes.has_exited(node) or "a backup" in nodes.log(node).read_text(), "a reason")
    time.sleep(1)
    fetched = patiently(lambda: nodes.request("GET", f"/v1/backup/datasets/{dataset}?hold=7").encode(), 5)
    nodes.request("DELETE", "/v1/backup/holds/7")
    assert [nodes.processes[node].wait(60) for node in holders] == [0] * 3

verdict(fetched != table, f"while its holders leave, the backup gets {'the dataset' if fetched == table else fetched}")
