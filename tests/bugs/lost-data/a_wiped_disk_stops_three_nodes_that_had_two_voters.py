"""One of three nodes is down until it has lost its vote. A second loses its disk, and both are started again.
The cluster waits for `cholla recover`, since one of its two voters is empty.

A right program goes on: every node is up, and only one disk was lost.
"""

from _storage_nodes import Nodes
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict

with Nodes(3, seeds=3, flags=["--failure-timeout=2"]) as nodes:
    nodes.found()
    nodes.await_voters(3)
    fit = nodes.new_fit(nodes.upload(sites(100)))
    nodes.evaluate(fit, POINT)
    nodes.kill(2)
    wait_until(lambda: nodes.seats() == 2, "the third to lose its vote")
    nodes.evaluate(fit, POINT)
    nodes.kill(1)
    nodes.wipe(1)
    nodes.start(1, 2)
    read = nodes.state(fit, seconds=15)

verdict(read != "saved", f"all three are up, one of them empty, and say of a saved result: {read}")
