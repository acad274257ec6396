"""Where the nodes live: in network namespaces of our own if we may, else on loopback."""

import contextlib
import os
import subprocess
import sys
import time

from ports import free_ports

_UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
_INSIDE = "CHOLLA_CHECKER_LEFT_NAMESPACE"


def isolate(nodes):
    """Starts this program afresh in new namespaces, so nothing that it does outlives it."""
    here = os.readlink("/proc/self/ns/net")
    if os.environ.get(_INSIDE, here) != here:
        return Bridged(nodes)
    trial = "ip link add name hub type bridge && nft add table ip trial"
    if (
        os.geteuid() == 0
        and subprocess.run(f"{' '.join(_UNSHARE)} sh -c '{trial}'", shell=True).returncode == 0
    ):
        os.execvpe("unshare", [*_UNSHARE, sys.executable, *sys.orig_argv[1:]], {**os.environ, _INSIDE: here})
    print("SKIPPED: partitions, full disks and power loss need root, namespaces, ip and nft", flush=True)
    return Loopback(nodes)


class Loopback:
    is_private = False

    def __init__(self, nodes):
        ports = iter(free_ports(2 * nodes))
        self.peers = [f"127.0.0.1:{next(ports)}" for _ in range(nodes)]
        self.http = [f"127.0.0.1:{next(ports)}" for _ in range(nodes)]

    def enter(self, node):
        return []


class Bridged:
    """A namespace for each node, joined by a bridge. Clients are on the bridge and reach all."""

    is_private = True

    def __init__(self, nodes):
        self.hosts = [f"10.0.0.{10 + node}" for node in range(nodes)]
        self.peers = [f"{host}:7400" for host in self.hosts]
        self.http = [f"{host}:7401" for host in self.hosts]
        _ip(
            [],
            "link set lo up",
            "link add name hub type bridge",
            "addr add 10.0.0.1/24 dev hub",
            "link set hub up",
        )
        self.holders = [_new_namespace() for _ in range(nodes)]
        for node, host in enumerate(self.hosts):
            pair = f"link add name port{node} type veth peer name eth0 netns {self.holders[node].pid}"
            _ip([], pair, f"link set port{node} master hub up")
            _ip(self.enter(node), "link set lo up", f"addr add {host}/24 dev eth0", "link set eth0 up")

    def enter(self, node):
        return ["nsenter", f"--net=/proc/{self.holders[node].pid}/ns/net"]

    def cut(self, senders, receivers):
        """Silently drops what the senders send to the receivers."""
        sources = ", ".join(self.hosts[node] for node in senders)
        for node in receivers:
            self.drop(node, "input", f"ip saddr {{ {sources} }}")

    def reject(self, sender, receiver):
        """Answers what the sender sends to the receiver with resets."""
        self.drop(receiver, "input", f"ip saddr {self.hosts[sender]} tcp flags & rst == 0", "reject with tcp reset")

    def drop(self, node, hook, rule, verdict="drop"):
        """Drops the packets that match an nftables rule, at the node's `input` or `output`."""
        self._nft(node, f"table ip cuts {{ chain {hook} {{ type filter hook {hook} priority 0; {rule} {verdict}; }}; }}")

    def heal(self):
        for node in range(len(self.hosts)):
            self._nft(node, "table ip cuts\ndelete table ip cuts")

    @contextlib.contextmanager
    def throttled(self, node, megabits):
        """Limits what the node sends and what it receives."""
        ends = [(self.enter(node), "eth0"), ([], f"port{node}")]
        for prefix, device in ends:
            limit = f"tbf rate {megabits}mbit burst 32kb latency 100ms"
            subprocess.run([*prefix, *f"tc qdisc add dev {device} root {limit}".split()], check=True)
        yield
        for prefix, device in ends:
            subprocess.run([*prefix, *f"tc qdisc del dev {device} root".split()], check=True)

    def _nft(self, node, script):
        subprocess.run([*self.enter(node), "nft", "-f", "-"], input=script + "\n", text=True, check=True)


def _new_namespace():
    holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
    while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
        time.sleep(0.01)
    return holder


def _ip(prefix, *commands):
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
