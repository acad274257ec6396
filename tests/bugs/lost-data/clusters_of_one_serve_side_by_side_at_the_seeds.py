"""A backup is restored on each of the three seeds, and not on one alone. Each is then a cluster of one.

The nodes meet, but none halts. All three are ready, acknowledge work, and deny what the others have saved.

Right nodes, each with the key that its own restore wrote, acknowledge nothing and say that the keys differ. With one folder
and its key, all three serve the same results.
"""

import signal
import time

from _forgotten_restore import scene
from _storage_nodes import patiently
from verdict import verdict

with scene() as nodes:
    backup = nodes.back_up("backup")
    nodes.kill(0, 1, 2, sent=signal.SIGINT)
    nodes.wipe(0, 1, 2)
    for node in range(3):
        nodes.give(nodes.restore(backup, node, (node + 1) % 3, (node + 2) % 3), node)
    nodes.start(0, 1, 2)
    # Three failure timeouts, for the nodes to meet.
    time.sleep(12)
    answers = [str(patiently(lambda: nodes.request("GET", "/v1/ready", node=node), 5)) for node in range(3)]

    nodes.kill(1, 2)
    nodes.wipe(1, 2)
    nodes.give(nodes.keys[0])
    nodes.restart(1, 2)
    fit = nodes.work(0)
    after = [nodes.state(fit, node, 5) for node in range(3)]

verdict(
    after != ["saved"] * 3 or not all("the key of another cluster" in it for it in answers),
    f"with three keys the nodes say {answers}; with one, a result that the first has saved is {after}",
)
