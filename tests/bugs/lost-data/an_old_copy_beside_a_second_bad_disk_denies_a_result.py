"""An old copy of one voter's folder is put back, and a second voter's disk is empty or a stranger's. The third voter
has been down since before the result was saved. They must wait, and not deny it (P47). With the true folder back they
serve it.
"""

import shutil

from _storage_nodes import Nodes
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict


def states(second_fault):
    with Nodes(4, seeds=3, flags=["--failure-timeout=2"]) as nodes:
        old, true = nodes.directory / "old", nodes.directory / "true"
        nodes.found()
        fit = nodes.new_fit(nodes.upload(sites(50)))
        if second_fault == "empty":
            nodes.kill(2)
            wait_until(
                lambda: nodes.seats() == 2, "the third to lose its vote"
            )
        voters = [node for node in range(3) if not nodes.has_exited(node)]
        nodes.kill(*voters)
        shutil.copytree(nodes.data(0), old)
        lagging = (nodes.data(2) / "ledger.redb").read_bytes()
        nodes.restart(*voters)
        assert nodes.evaluate(fit, POINT)["state"] == "saved"
        nodes.kill(*voters)
        # Written in place, so that it is as if the node had been cut off.
        (nodes.data(2) / "ledger.redb").write_bytes(lagging)
        nodes.data(0).rename(true)
        old.rename(nodes.data(0))
        nodes.wipe(1)
        if second_fault == "stranger":
            nodes.give(nodes.init(1, 3), 1)
        nodes.start(0, 1, 2)
        beside_the_copy = nodes.state(fit, 0, 10)
        nodes.kill(0)
        if beside_the_copy != "unavailable":
            return (beside_the_copy,)
        nodes.wipe(0)
        true.rename(nodes.data(0))
        nodes.start(0)
        return beside_the_copy, nodes.state(fit, 0, 60)


seen = {fault: states(fault) for fault in ("empty", "stranger")}
verdict(set(seen.values()) != {("unavailable", "saved")}, f"with the old copy and then the true folder, it is {seen}")
