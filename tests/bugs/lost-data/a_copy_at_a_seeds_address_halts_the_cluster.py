"""While the cluster is down, a backup is restored on its first seed, with the same command line, and a new node joins that.
When the other two seeds return, the new node's call halts them, and only the copy answers. It denies a saved result.

A right copy refuses the cluster's token. The two sound voters serve beside it, and the first joins them once it is emptied.
"""

import shutil

from _storage_nodes import Nodes
from samples import POINT, sites
from verdict import verdict

with Nodes(4, seeds=3) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    assert nodes.command("backup", nodes.directory / "backup").returncode == 0
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    nodes.kill(0)
    nodes.new_fit(nodes.upload(sites(60), node=1), node=1)
    nodes.kill(1, 2)

    shutil.rmtree(nodes.data(0))
    nodes.give(nodes.restore(nodes.directory / "backup", 0, 3), 0, 3)
    nodes.restart(0, 3)
    nodes.start(1, 2)
    copy = [nodes.state(fit, node, 30) for node in (0, 3)]
    beside = [nodes.state(fit, node, 30) for node in (1, 2)]
    nodes.kill(0)
    nodes.wipe(0)
    nodes.give(nodes.keys[1], 0)
    nodes.start(0)
    read = nodes.state(fit, 0, 30)

verdict(
    read != "saved" or copy != ["unauthorized"] * 2 or beside != ["saved"] * 2,
    f"the copy says {copy}; the old seeds say {beside}, and the first, once it is emptied, {read}",
)
