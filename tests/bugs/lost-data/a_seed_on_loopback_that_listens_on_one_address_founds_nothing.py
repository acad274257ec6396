"""Three machines name their seeds as in the manual, and each listens on its own address alone. The first has Debian's line
`127.0.1.1 <its name>`. No cluster is ever founded, and the log only says to create `found`.

Right seeds found it. It needs root.
"""

import os
import subprocess

from _storage_nodes import KEYS, Nodes, patiently
from checker import network
from cluster import BINARY
from verdict import needs, verdict

needs("nft", root=True)
net = network.isolate(3)


class Machines(Nodes):
    def name(self, node):
        (self.directory / f"hosts-{node}").write_text("".join(f"{'127.0.1.1' if it == node == 0 else net.hosts[it]} {'abc'[it]}\n" for it in range(3)))

    def start(self, *nodes):
        for node in nodes:
            self.name(node)
            command = [*net.enter(node), "unshare", "-m", "sh", "-c", f'mount --bind {self.directory}/hosts-{node} /etc/hosts && exec "$@"', "sh"]
            command += [BINARY, "node", "--data", self.data(node), *self.flags, "--listen", net.peers[node]]
            command += ["--advertise", net.peers[node]]
            command += ["--http", "0.0.0.0:7401", "--seeds", "a:7400,b:7400,c:7400"]
            self.processes[node] = subprocess.Popen(command, stderr=open(self.log(node), "ab"), env=os.environ | KEYS)


with Machines(3, seeds=3, flags=[]) as nodes:
    nodes.urls = [f"http://{it}" for it in net.http]
    for node in range(3):
        nodes.data(node).mkdir()
        (nodes.data(node) / "found").touch()
    nodes.start(0, 1, 2)
    voters = patiently(lambda: nodes.status(1)["voters"], 20)
    print(nodes.has_exited(0), nodes.log(0).read_text()[-700:])

verdict(not isinstance(voters, list), f"the voters are: {voters}")
