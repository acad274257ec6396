"""A recovery from an old log forgets a dataset. Its file has survived, and must be set aside and not erased.

A dataset that is deleted afterwards is still erased, at the latest 14 days after the recovery.
"""

import shutil

from _forgotten_table import copies_after
from _storage_nodes import Nodes
from cluster import wait_until
from samples import sites
from verdict import verdict


def places(table, folder):
    def holds_it(path):
        try:
            return path.read_bytes() == table
        except FileNotFoundError:
            return False

    return [path.parts[-3] for path in sorted(nodes.directory.glob(f"node-*/{folder}/*")) if holds_it(path)]


with Nodes(3, seeds=3) as nodes:
    nodes.found()
    older = nodes.upload(sites(30, 1))
    wait_until(lambda: len(places(sites(30, 1), "datasets")) == 3, "three copies")
    wait_until(lambda: nodes.status()["can_lose"]["nodes"], "every voter to have the log")
    nodes.kill(2)
    nodes.upload(sites(30, 2))
    nodes.kill(0, 1)
    # Node 1 stands for a holder that had no vote.
    (nodes.data(1) / "ledger.redb").unlink()
    shutil.rmtree(nodes.data(0))
    assert nodes.recover(2, 1).returncode == 0
    nodes.restart(2, 1)
    nodes.request("DELETE", f"/v1/datasets/{older}", node=2)
    wait_until(lambda: not any(places(sites(30, seed), "datasets") for seed in (1, 2)), "the sweep")
    kept = places(sites(30, 2), "datasets.superseded")
    nodes.urls[0] = nodes.urls[2]
    assert not copies_after(nodes, 14, sites(30, 1))

verdict(not kept, f"the forgotten dataset's file is set aside on {kept}")
