"""A working cluster refuses a recovery, and then loses its leader. A sound voter must say what it waits for.

It says to move its own folder away instead, which would give up saved results (P55).
"""

from _refused_recovery import await_advice, readiness, recover_node_4, recover_without_node_4
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import POINT
from verdict import verdict

with Nodes(5, seeds=5) as nodes:

    def advice():
        said = str(readiness(nodes, 0))
        return "has saved results" in said and ("folder away" in said or "waiting for the voters" in said) and said

    fit = recover_without_node_4(nodes)
    nodes.kill(2)  # So that node 0 is sure to have the result.
    assert patiently(lambda: nodes.evaluate(fit, POINT), 30)["state"] == "saved"
    recover_node_4(nodes)
    await_advice(nodes)
    nodes.kill(0, 1)
    nodes.start(0)
    said = wait_until(advice, "its advice")
    nodes.start(1, 2)
    is_harmful = "folder away" in said + nodes.log(0).read_text()
    assert is_harmful or nodes.state(fit, 0, 60) == "saved"
verdict(is_harmful, f"a sound voter says: {said}; right is to keep its folder and to start the other voters")
