"""Three machines name their seeds as in the manual, and each listens on its own address alone. The first has Debian's line
`127.0.1.1 <its name>`. No cluster is ever founded, and the log only says to create `found`.

A right `cholla init` refuses those names at once, and says why. Given the addresses, it founds the cluster. It needs root.
"""

import subprocess

from _storage_nodes import Nodes, patiently
from checker import network
from cluster import BINARY
from verdict import needs, verdict

needs("nft", root=True)
net = network.isolate(3)


class Machines(Nodes):
    def name(self, node):
        (self.directory / f"hosts-{node}").write_text("".join(f"{'127.0.1.1' if it == node == 0 else net.hosts[it]} {'abc'[it]}\n" for it in range(3)))

    def enter(self, node):
        self.name(node)
        return [*net.enter(node), "unshare", "-m", "sh", "-c", f'mount --bind {self.directory}/hosts-{node} /etc/hosts && exec "$@"', "sh"]

    def start(self, *nodes):
        for node in nodes:
            command = self.enter(node)
            command += [BINARY, "node", "--data", self.data(node), *self.flags, "--listen", net.peers[node]]
            command += ["--advertise", net.peers[node]]
            command += ["--http", "0.0.0.0:7401", "--seeds", "a:7400,b:7400,c:7400"]
            self.processes[node] = subprocess.Popen(command, stderr=open(self.log(node), "ab"), env=self.environment(node))


with Machines(3, seeds=3, flags=[]) as nodes:
    nodes.urls = [f"http://{it}" for it in net.http]
    files = [f"--{name}={nodes.directory / name}" for name in ("data", "secret-file", "token-file")]
    by_name = subprocess.run([*nodes.enter(0), BINARY, "init", "--voters=a:7400,b:7400,c:7400", *files], capture_output=True, text=True)
    nodes.addresses = net.peers
    nodes.give(nodes.init(0, 1, 2))
    nodes.start(0, 1, 2)
    voters = patiently(lambda: nodes.status(1)["voters"], 20)

is_refused = by_name.returncode == 1 and "/etc/hosts" in by_name.stderr
verdict(not is_refused or not isinstance(voters, list), f"by name: {by_name.stderr.strip()}; by address the voters are: {voters}")
