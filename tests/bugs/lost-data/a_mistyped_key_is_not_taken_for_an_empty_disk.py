"""A voter's machine that runs another cluster counts as an empty disk. One with a mistyped key must not, since its
folder may have the only copy of a result. This guards that fix, and never showed a bug.

Only node 0 has the result here. A right cluster waits while either part of that node's key is wrong.
"""

import shutil

from _storage_nodes import Nodes
from samples import POINT, sites
from verdict import verdict

with Nodes(3, seeds=3) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    nodes.kill(0, 1, 2)
    old = {node: shutil.copytree(nodes.data(node), nodes.directory / f"old-{node}") for node in (1, 2)}
    nodes.restart(0, 1, 2)
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    # A voter that has restarted and is ready has caught up.
    nodes.kill(0)
    nodes.restart(0)
    nodes.kill(0, 1, 2)
    for node, copy in old.items():
        nodes.wipe(node)
        copy.rename(nodes.data(node))
    nodes.start(1, 2)

    right, seen = nodes.keys[0], []
    *start, cluster, secret = right["CHOLLA_SECRET"].split("-", 3)
    for mistyped in (f"{int(cluster, 16) ^ 1:016x}", secret), (cluster, secret + "x"):
        nodes.keys[0] = right | {"CHOLLA_SECRET": "-".join([*start, *mistyped])}
        nodes.start(0)
        seen.append(nodes.state(fit, 1, 5))
        nodes.kill(0)
    nodes.keys[0] = right
    nodes.start(0)
    seen.append(nodes.state(fit, 1, 60))

verdict(seen != ["unavailable", "unavailable", "saved"], f"with a wrong id, a wrong secret and the right key: {seen}")
