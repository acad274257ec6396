"""While a cluster of three is stopped, one seed's `--advertise` is changed to another address of its machine. The old one still
leads to it. With all three up on sound disks, every request is refused until the change is undone.

A right cluster goes on by itself.
"""

import signal

from _storage_nodes import Nodes, patiently
from samples import POINT, sites
from verdict import verdict


class Machines(Nodes):
    def command_of(self, node):
        command = super().command_of(node)
        command[command.index("--listen") + 1] = self.addresses[node].replace("127.0.0.1", "0.0.0.0")
        return [*command, "--advertise", self.advertised[node]]


with Machines(3, seeds=3) as nodes:
    nodes.advertised = list(nodes.addresses)
    nodes.found()
    nodes.await_voters(3)
    fit = nodes.new_fit(nodes.upload(sites(50)))
    assert nodes.evaluate(fit, POINT)["state"] == "saved"
    read = lambda seconds: patiently(lambda: nodes.request("GET", f"/v1/fits/{fit}/evaluations/0")["state"], seconds)
    nodes.kill(0, 1, 2, sent=signal.SIGINT)
    nodes.advertised[2] = nodes.addresses[2].replace("127.0.0.1", "127.0.0.2")
    nodes.start(0, 1, 2)
    changed = read(15)

    nodes.kill(2)
    nodes.advertised[2] = nodes.addresses[2]
    nodes.start(2)
    assert read(60) == "saved", "undoing the change did not bring the cluster back"

verdict(changed != "saved", f"with the new address the cluster says {changed}")
