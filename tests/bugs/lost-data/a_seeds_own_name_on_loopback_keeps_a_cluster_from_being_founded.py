"""Three machines advertise their addresses, and name their seeds as in the manual. The first has Debian's line
`127.0.1.1 <its name>` in /etc/hosts, so it does not know itself for a seed. No cluster is ever founded.

Right seeds found one. It needs root.
"""

import subprocess

from _storage_nodes import Nodes, patiently
from checker import network
from cluster import BINARY
from verdict import needs, verdict

needs("nft", root=True)
net = network.isolate(3)


class Machines(Nodes):
    def start(self, *nodes):
        for node in nodes:
            hosts = self.directory / f"hosts-{node}"
            hosts.write_text("".join(f"{'127.0.1.1' if it == node == 0 else net.hosts[it]} {'abc'[it]}\n" for it in range(3)))
            command = [*net.enter(node), "unshare", "-m", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh"]
            command += [BINARY, "node", "--data", self.data(node), *self.flags, "--listen", "0.0.0.0:7400", "--advertise", net.peers[node]]
            command += ["--http", "0.0.0.0:7401", "--seeds", "a:7400,b:7400,c:7400"]
            self.processes[node] = subprocess.Popen(command, stderr=open(self.log(node), "ab"), env=self.environment(node))


with Machines(3, seeds=3, flags=[]) as nodes:
    nodes.urls = [f"http://{it}" for it in net.http]
    nodes.addresses = net.peers
    nodes.give(nodes.init(0, 1, 2))
    nodes.start(0, 1, 2)
    voters = patiently(lambda: nodes.status()["voters"], 30)

verdict(not isinstance(voters, list), f"the voters are: {voters}")
