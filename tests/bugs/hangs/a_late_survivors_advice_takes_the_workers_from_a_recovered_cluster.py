"""A survivor with a longer log returns after a recovery has taken work. It says: "stop that node and recover from its
folder, or move the folder away". The operator tries the first, is refused, and does the second. Every node must then
be back in the working cluster (P39, P55).

The node without a vote has taken the refused recovery for the cluster's, and never comes back, not even if it is
restarted. In the control the operator moves the folder away at once.
"""

import time

from _refused_recovery import await_advice, readiness, recover_node_4, recover_without_node_4
from _storage_nodes import Nodes
from samples import POINT
from verdict import verdict


def stranded(follows_first_advice):
    with Nodes(5, seeds=5) as nodes:
        fit = recover_without_node_4(nodes, 3)
        assert nodes.evaluate(fit, POINT)["state"] == "saved"
        nodes.start(4)
        await_advice(nodes)
        nodes.kill(4)
        if follows_first_advice:
            recover_node_4(nodes)
            time.sleep(12)
            print([readiness(nodes, node) for node in range(5)])
            nodes.kill(4)
        nodes.wipe(4)
        nodes.start(4)
        for node in range(5):
            if not isinstance(readiness(nodes, node, 15), dict):
                nodes.kill(node)
                nodes.start(node)
        return {node: str(said) for node in range(5) if not isinstance(said := readiness(nodes, node, 15), dict)}


assert not stranded(follows_first_advice=False), "the control"
seen = stranded(follows_first_advice=True)
verdict(bool(seen), f"the nodes that stay out: {seen}; right is none")
