"""A lagging voter follows a recovery and sets its log aside. A longer log then stops that recovery, and the voter turns
back. If the other two are then lost, `cholla recover` says that its folder "holds no log", though ledger.superseded
there is the last copy of all saved results. It breaks P55 and operations.md ("A folder whose only log is
`ledger.superseded` is recovered from that").

Turning back gives the new file the lineage of the log that was set aside, and only an earlier one is taken back.
In the control nobody objects.
"""

import time

from _refused_recovery import readiness
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, point, sites
from verdict import verdict


def state(is_opposed):
    with Nodes(5, seeds=5) as nodes:
        nodes.found()
        fit = nodes.new_fit(nodes.upload(sites(30)))
        assert nodes.evaluate(fit, POINT)["state"] == "saved"
        time.sleep(2)
        nodes.kill(0, 1)
        assert patiently(lambda: nodes.evaluate(fit, point(1), 2), 30)["state"] == "saved"
        nodes.kill(2, 3, 4)
        nodes.wipe(3, 4)
        assert nodes.recover(0, 1, 3).returncode == 0
        nodes.start(1, 0)
        wait_until((nodes.data(1) / "ledger.superseded").exists, "node 1 to follow")
        if is_opposed:
            nodes.start(2)
            wait_until(lambda: "did not keep" in str(readiness(nodes, 0)), "the objection")
        time.sleep(5)
        nodes.kill(0, 1, 2)
        nodes.wipe(0, 2)
        if (recovery := nodes.recover(1, 3, 4)).returncode:
            return recovery.stderr.strip()
        nodes.start(3, 4, 1)
        return nodes.state(fit, 1, 40)


assert state(is_opposed=False) == "saved", "the control"
seen = state(is_opposed=True)
verdict(seen != "saved", f"{seen}; right is that the first result is saved")
