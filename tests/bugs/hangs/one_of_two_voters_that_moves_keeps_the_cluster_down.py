"""Of three nodes, one is down for long enough to lose its seat, and another gets a new address. The cluster waits for
the old address, though both voters' folders are up.

A right program lets the folder answer for its old seat, until its new address has one."""

from _storage_nodes import Nodes
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict

with Nodes(4, seeds=3) as nodes:
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(30)))
    nodes.evaluate(fit, POINT)
    nodes.kill(2)
    wait_until(lambda: nodes.seats() == 2, "the loss of a seat", 120)
    nodes.kill(1)
    nodes.data(1).rename(nodes.data(3))
    nodes.start(3)
    state = nodes.state(fit, 0, 90)
verdict(state != "saved", f"after one of two voters has moved, a saved result is {state}")
