"""A recovered cluster works, and refuses a later recovery whose node keeps running. One of its voters then loses its
disk, alone or while all are stopped. It must catch up, and the cluster must give its saved result (P39, P55).

The empty voter takes the refused recovery for the cluster's. If all were stopped, the other two wait for it for good.
"""

import time

from _refused_recovery import await_advice, recover_node_4, recover_without_node_4
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT
from verdict import verdict

VOTERS = (0, 1, 2)

with Nodes(5, seeds=5) as nodes:

    def trouble(wiped):
        def turns():
            return nodes.log(wiped).read_text().count("setting this log aside")

        for node in VOTERS:
            if (state := nodes.state(fit, node, 40)) != "saved":
                return f"node {node} says {state}"
        wait_until(lambda: patiently(lambda: nodes.status()["can_lose"]["nodes"], 0) == 1, "three logs")
        before = turns()
        time.sleep(5)
        return "the wiped voter keeps changing sides" if turns() > before else None

    fit = recover_without_node_4(nodes)
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    recover_node_4(nodes)
    await_advice(nodes)

    nodes.kill(*VOTERS)
    nodes.wipe(2)
    nodes.start(2)
    time.sleep(3)  # It hears of the refused recovery first.
    nodes.start(0, 1)
    seen = trouble(2)
    if not seen:
        nodes.kill(1)
        nodes.wipe(1)
        nodes.start(1)
        seen = trouble(1)
verdict(bool(seen), f"{seen or 'every voter gives the saved result'}; right is that every voter gives it")
