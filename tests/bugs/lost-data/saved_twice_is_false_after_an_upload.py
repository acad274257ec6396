"""A sound cluster of five, with no fault. After each upload that it has acknowledged, its status says that not everything is saved twice.

A right one says `saved_twice`, since nothing is acknowledged before it is on two disks (P44, P80).
"""

from _storage_nodes import Nodes
from cluster import wait_until
from samples import sites
from verdict import verdict

with Nodes(5, seeds=3, flags=["--failure-timeout=30"]) as nodes:
    nodes.found()
    nodes.restart(3, 4)
    nodes.await_voters(5)
    wait_until(lambda: nodes.status()["saved_twice"], "two copies")
    said = []
    for n in range(20):
        nodes.upload(sites(200 + n))
        said.append(nodes.status()["saved_twice"])

verdict(not all(said), f"saved_twice was false after {said.count(False)} of 20 uploads")
