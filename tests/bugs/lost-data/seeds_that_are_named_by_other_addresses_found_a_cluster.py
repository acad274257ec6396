"""A guard on the rule that no node votes in another's place. Two seeds of three are named by other addresses than they
advertise. They must still found a cluster, with one vote each, which starts again and takes in an empty node.
"""

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict


class Everywhere(Nodes):
    def command_of(self, node):
        command = super().command_of(node)
        command[command.index("--listen") + 1] = self.addresses[node].replace("127.0.0.1", "0.0.0.0")
        return [*command, "--advertise", self.addresses[node]]


with Everywhere(4, seeds=3) as nodes:
    nodes.seed_addresses = [nodes.addresses[0], *(it.replace("127.0.0.1", "127.0.0.2") for it in nodes.addresses[1:3])]
    nodes.found()
    fit = nodes.new_fit(nodes.upload(sites(50)))
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    voters = len(nodes.status()["voters"])
    nodes.kill(0, 1, 2)
    nodes.start(0, 1, 2, 3)
    read = patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0", node=3)["state"], 60)

verdict(voters != 3 or read != "saved", f"{voters} nodes vote; of a saved result a new node says {read}")
