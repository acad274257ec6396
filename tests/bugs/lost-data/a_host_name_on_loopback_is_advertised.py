"""A node's name resolves to 127.0.1.1, as Debian has it, and its seeds are on other machines. It tells them to dial that.

A right node refuses to start, and says why.
"""

import contextlib
import subprocess

from _storage_nodes import Nodes
from verdict import verdict


class Debian(Nodes):
    def command_of(self, node):
        command, port = super().command_of(node), self.addresses[node].split(":")[1]
        command[command.index("--listen") + 1] = f"0.0.0.0:{port}"
        return [*command, "--advertise", f"127.0.1.1:{port}"]


with Debian(1, seeds=1) as nodes:
    nodes.seed_addresses = ["192.0.2.1:7400"]
    nodes.start(0)
    with contextlib.suppress(subprocess.TimeoutExpired):
        nodes.processes[0].wait(20)
    is_refused = nodes.has_exited(0) and "/etc/hosts" in nodes.log(0).read_text()

verdict(not is_refused, "it is refused" if is_refused else "it runs")
