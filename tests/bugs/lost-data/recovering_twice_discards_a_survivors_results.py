"""`cholla recover`, run twice on the survivor that lags, throws away saved results that the other survivor has.

The other survivor refuses one recovery that lacks its results. An operator repeats the command, say to mend its
address. The second recovery seems to come from a later history, so the survivor sets its log aside and joins.

It breaks docs/operations.md: "What only the lost voters had is lost". A right program refuses the second recovery as it
does the first, and has every result after a recovery from the survivor that it names.
"""

from _storage_nodes import Nodes, patiently
from cluster import Refused, history, wait_until
from samples import point, sites
from verdict import verdict


def recover(nodes, node):
    done = nodes.recover(node, behind if node == ahead else ahead)
    assert done.returncode == 0, done.stderr


def outcome(nodes, node):
    """Whether the node takes work or names a longer log, once it does either."""
    answer = patiently(lambda: nodes.request("GET", "/v1/ready", node=node), 0)
    if isinstance(answer, Refused) and "has saved results" in answer.message:
        return "refused"
    return isinstance(answer, dict) and "accepted"


with Nodes(3, seeds=3) as nodes:
    nodes.found()
    leader = next(node for node, name in nodes.ids().items() if name == nodes.status()["leader"])
    behind, ahead = (leader + 1) % 3, (leader + 2) % 3
    fit = nodes.new_fit(nodes.upload(sites(100)))
    nodes.kill(behind)
    saved = [nodes.evaluate(fit, point(step), leader) for step in range(3)]
    assert [evaluation["state"] for evaluation in saved] == ["saved"] * 3
    nodes.kill(leader, ahead)

    recover(nodes, behind)
    recover(nodes, behind)
    nodes.start(behind, ahead)
    second = wait_until(lambda: outcome(nodes, ahead), "the other survivor's word")
    if second == "refused":
        nodes.kill(ahead)
        recover(nodes, ahead)
        nodes.restart(ahead)
    found = patiently(lambda: history(nodes, fit, ahead), 40)

kept = len(found) if isinstance(found, list) else found
verdict(found != saved, f"the second recovery was {second}, and of 3 results the cluster has {kept}; right is 3")
