"""A survivor with a longer log returns after a recovery has taken work. It says: "stop that node and recover from its
folder, or move the folder away". The operator tries the first, is refused, and does the second. Every node must then
be back in the working cluster (P39, P55).

The node without a vote has taken the refused recovery for the cluster's, and never comes back, not even if it is
restarted. In the control the operator moves the folder away at once.
"""

import time

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict


def stranded(follows_first_advice):
    def readiness(node, seconds=0):
        return patiently(lambda: nodes.request("GET", "/v1/ready", node=node), seconds)

    with Nodes(5, seeds=5) as nodes:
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
        nodes.restart(0, 1, 2, 3)
        assert nodes.evaluate(fit, POINT)["state"] == "saved"
        nodes.start(4)
        wait_until(lambda: "recover from its folder" in str(readiness(4)), "its advice")
        nodes.kill(4)
        if follows_first_advice:
            assert nodes.recover(4, 0, 1).returncode == 0
            nodes.start(4)
            time.sleep(12)
            print([readiness(node) for node in range(5)])
            nodes.kill(4)
        nodes.wipe(4)
        nodes.start(4)
        for node in range(5):
            if not isinstance(readiness(node, 15), dict):
                nodes.kill(node)
                nodes.start(node)
        return {node: str(said) for node in range(5) if not isinstance(said := readiness(node, 15), dict)}


assert not stranded(follows_first_advice=False), "the control"
seen = stranded(follows_first_advice=True)
verdict(bool(seen), f"the nodes that stay out: {seen}; right is none")
