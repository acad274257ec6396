"""A recovered cluster works, and refuses a later recovery whose node keeps running. All its voters stop, and return
with sound disks. One had missed a result, and starts first. The cluster must go on by itself (P39, P40).

That voter sets its log aside for the refused recovery, and `has_only_heard_of` does not let it turn back, so the other
two wait for it. In the control the refused recovery's node is stopped too.
"""

import time

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict


def state(keeps_running):
    with Nodes(5, seeds=5) as nodes:

        def is_refused():
            return "recover from its folder" in str(patiently(lambda: nodes.request("GET", "/v1/ready", node=4), 0))

        nodes.give(nodes.init(0, 1, 4))
        nodes.restart(0, 1, 4)
        fit = nodes.new_fit(nodes.upload(sites(30)))
        time.sleep(2)
        nodes.kill(0)
        assert patiently(lambda: nodes.evaluate(fit, POINT, 1), 30)["state"] == "saved"
        time.sleep(2)
        nodes.kill(1, 4)
        nodes.wipe(1)
        nodes.recover(0, 1, 2)
        nodes.restart(0, 1, 2)
        nodes.kill(2)
        assert patiently(lambda: nodes.evaluate(fit, POINT), 30)["state"] == "saved"
        assert nodes.recover(4, 0, 1).returncode == 0
        nodes.start(4)
        wait_until(is_refused, "the refusal")
        nodes.kill(0, 1, *[4] * (not keeps_running))
        nodes.start(2)
        time.sleep(3)
        nodes.start(0, 1)
        return nodes.state(fit, 0, 40)


assert state(keeps_running=False) == "saved", "the control"
seen = state(keeps_running=True)
verdict(seen != "saved", f"40 s after all voters returned with sound disks, the result is {seen}; right is saved")
