"""A disk from when its node was the whole cluster gains a new node, and goes on answering beside the true cluster.

The first node is its cluster's only seed. It comes back on its old disk, together with a new node, before the others.
The two form a quorum. When the others return neither history gives way, so the two deny saved results for good, and
acknowledge work that the cluster never has. Only their logs say so.

It breaks promises 4 and 5. A right program answers nothing from the old disk, and goes on
serving from the sound nodes.
"""

import shutil
import signal

from _storage_nodes import Nodes, patiently
from cluster import history
from samples import point, sites
from verdict import verdict

with Nodes(4, seeds=1) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(200)))
    nodes.processes[0].send_signal(signal.SIGSTOP)
    old_disk = shutil.copytree(nodes.data(0), nodes.directory / "old-disk")
    nodes.processes[0].send_signal(signal.SIGCONT)
    nodes.grow_to(0, 1, 2)
    nodes.await_voters(3)
    saved = [nodes.evaluate(fit, point(step)) for step in range(3)]
    assert [evaluation["state"] for evaluation in saved] == ["saved"] * 3

    nodes.kill(0, 1, 2)
    shutil.rmtree(nodes.data(0))
    old_disk.rename(nodes.data(0))
    nodes.start(0, 3)
    strays = [node for node in (0, 3) if isinstance(patiently(lambda: history(nodes, fit, node), 8), list)]
    nodes.start(1, 2)
    if nodes.has_exited(0) and "move the folder away" in nodes.log(0).read_text():
        nodes.wipe(0)
        nodes.start(0)
    lacking = [node for node in range(4) if patiently(lambda: history(nodes, fit, node), 60) != saved]

verdict(
    bool(strays) or bool(lacking),
    f"nodes {strays} answered without the sound ones, and in the end nodes {lacking} lack the results; right is none",
)
