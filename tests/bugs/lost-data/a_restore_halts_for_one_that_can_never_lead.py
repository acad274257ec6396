"""The very same `cholla restore`, with seed 0's address, is run on every seed, and on seed 0 last.

Seed 0 halts for folders that can never lead, so nothing serves.

Right nodes, given seed 0's key, refuse the other two folders and say why. Once those are emptied, all three serve.
"""

from _forgotten_restore import scene
from cluster import BINARY
from founding import restore
from verdict import verdict

with scene() as nodes:
    fit = nodes.work(0)
    backup = nodes.back_up("backup")
    nodes.kill(0, 1, 2)
    nodes.wipe(0, 1, 2)
    for node in 2, 1, 0:
        nodes.give(restore(BINARY, backup, nodes.data(node), nodes.addresses[:3]))
    nodes.start(0)
    refusals = [nodes.refusal_to_start(node) for node in (2, 1)]
    nodes.kill(2, 1)
    nodes.wipe(2, 1)
    nodes.start(2, 1)
    after = [nodes.state(fit, node, 15) for node in range(3)]

verdict(
    after != ["saved"] * 3 or not all("move the folder away" in it for it in refusals),
    f"the other seeds say {refusals}; once they are emptied, the result is {after}",
)
