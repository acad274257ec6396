"""A recovered cluster works, and refuses a later recovery whose node keeps running. All its voters stop, and return
with sound disks. One had missed a result, and starts first. The cluster must go on by itself (P39, P40).

That voter sets its log aside for the refused recovery, and does not turn back, so the other
two wait for it. In the control the refused recovery's node is stopped too.
"""

import time

from _refused_recovery import await_advice, recover_node_4, recover_without_node_4
from _storage_nodes import Nodes, patiently
from samples import POINT
from verdict import verdict


def state(keeps_running):
    with Nodes(5, seeds=5) as nodes:
        fit = recover_without_node_4(nodes)
        nodes.kill(2)
        assert patiently(lambda: nodes.evaluate(fit, POINT), 30)["state"] == "saved"
        recover_node_4(nodes)
        await_advice(nodes)
        nodes.kill(0, 1, *[4] * (not keeps_running))
        nodes.start(2)
        time.sleep(3)
        nodes.start(0, 1)
        return nodes.state(fit, 0, 40)


assert state(keeps_running=False) == "saved", "the control"
seen = state(keeps_running=True)
verdict(seen != "saved", f"40 s after all voters returned with sound disks, the result is {seen}; right is saved")
