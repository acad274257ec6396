"""A node advertises an address that leads to another node, as 127.0.1.1 or that of docker0 does on every machine. It is made a
voter, and the other node's answers count as its own too. So one node of three is a quorum, and acknowledges writes alone.

A right cluster takes no answer from another node than it has dialled.
"""

import time

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites
from verdict import verdict


class Crossed(Nodes):
    """Node 0 listens on every address, and node 2 advertises one of those."""

    def command_of(self, node):
        command, port = super().command_of(node), self.addresses[0].split(":")[1]
        if node == 0:
            command[command.index("--listen") + 1] = f"0.0.0.0:{port}"
        return [*command, "--advertise", f"127.0.1.1:{port}" if node == 2 else self.addresses[node]]


with Crossed(3, seeds=2) as nodes:
    nodes.found()
    dataset = nodes.upload(sites(50))
    nodes.start(2)
    wait_until(lambda: len(nodes.status()["nodes"]) == 3, "the third node to join")
    time.sleep(3)
    voters = len(nodes.status()["voters"])
    nodes.kill(1, 2)
    made = patiently(lambda: nodes.new_fit(dataset), 5)

verdict(voters != 2 or isinstance(made, int), f"{voters} nodes vote, and to a new fit one of them alone says: {made}")
