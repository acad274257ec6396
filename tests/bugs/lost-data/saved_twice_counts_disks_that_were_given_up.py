"""Two disks of three are lost, the third is recovered, and two empty nodes join. The status says that all is saved twice while most files
are on the recovered disk alone.

A right status says so only when they have been copied.
"""

import shutil

from _storage_nodes import Nodes, patiently
from cluster import metric, wait_until
from samples import sites
from verdict import verdict

with Nodes(3, seeds=3) as nodes:
    files = lambda node: {it.name for it in (nodes.data(node) / "datasets").glob("?" * 64)}
    nodes.found()
    body = sites(100_000)
    for number in range(60):
        nodes.upload(body + b"2,2,%d\n" % number)
    wait_until(lambda: all(len(files(it)) == 60 and metric(nodes, "owed_copies", it) == 0 for it in range(3)), "three copies")
    nodes.kill(0, 1, 2)
    for lost in (1, 2):
        shutil.rmtree(nodes.data(lost))
    assert nodes.recover(0, 1, 2).returncode == 0
    nodes.start(0, 1, 2)
    wait_until(lambda: isinstance(it := patiently(nodes.status, 0), dict) and it["saved_twice"] and len(it["voters"]) == 3, "saved twice")
    nodes.kill(0, 1, 2)
    alone = files(0) - files(1) - files(2)

verdict(bool(alone), f"the status said saved_twice with {len(alone)} of 60 files on one disk")
