"""A cluster that was grown from one node, or restored, is recovered once and loses nothing. A dataset from before the
growth or the restore is then deleted. No copy may be left 14 days after the recovery (P51).

One stayed in `datasets.superseded/` for good. The control is a cluster that was founded on three nodes.
"""

import time

from _forgotten_table import TABLE, copies_after, copies_left
from _storage_nodes import Nodes
from cluster import wait_until
from samples import sites
from verdict import verdict


def left(origin):
    with Nodes(3, seeds=1 if origin == "grown" else 3) as nodes:
        nodes.found()
        dataset, nodes.seeds = nodes.upload(TABLE), 3
        if origin == "grown":
            nodes.grow_to(0, 1, 2)
        if origin == "restored":
            assert nodes.command("backup", nodes.directory / "backup").returncode == 0
            nodes.kill(0, 1, 2)
            nodes.wipe(0, 1, 2)
            nodes.give(nodes.restore(nodes.directory / "backup", 0, 1, 2))
            nodes.restart(0, 1, 2)
        wait_until(lambda: nodes.status()["can_lose"]["nodes"], "a calm cluster")
        for seed in range(10, 13):
            nodes.upload(sites(20, seed))
        time.sleep(2)
        nodes.kill(0, 1, 2)
        nodes.wipe(1, 2)
        assert nodes.recover(0, 1, 2).returncode == 0
        nodes.restart(1, 2, 0)
        copies_left(nodes, f"/v1/datasets/{dataset}")
        return copies_after(nodes, 14)


assert not left("founded"), "the control"
kept = [origin for origin in ("grown", "restored") if left(origin)]
verdict(bool(kept), f"a deleted dataset's file stays in the clusters {kept}; right is in none")
