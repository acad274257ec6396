"""While the cluster is down, a backup is restored on its first seed, with the same command line, and a new node joins that.
When the other two seeds return, the new node's call halts them, and only the copy answers. It denies a saved result.

A right copy refuses the cluster's token. The cluster names the voter that it lacks, and goes on once that is back, even empty.
"""

import shutil

from _storage_nodes import Nodes, patiently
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
    waiting = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=1), 5)
    nodes.kill(0)
    nodes.wipe(0)
    nodes.give(nodes.keys[1], 0)
    nodes.start(0)
    read = nodes.state(fit, 1, 30)

is_named = getattr(waiting, "retryable", False) and nodes.addresses[0] in waiting.message
verdict(
    read != "saved" or copy != ["unauthorized"] * 2 or not is_named,
    f"the copy says {copy}; an old seed says '{waiting}', and with the first emptied {read}",
)
