"""Five machines run the manual's command. A cut parts two from three, and on the side of the two, one machine takes over a
seed's address, as keepalived would. It then answers for that seed and for itself, so two machines are a quorum of five.

A right node takes no vote from another node than it dialled, seed or not. It needs root.
"""

import subprocess
import time

from _storage_nodes import Nodes, patiently
from checker import network
from cluster import BINARY
from samples import POINT, sites
from verdict import needs, verdict

needs("nft", root=True)
net = network.isolate(5)


class Machines(Nodes):
    def start(self, *nodes):
        for node in nodes:
            command = [*net.enter(node), BINARY, "node", "--data", self.data(node), *self.flags, "--listen", "0.0.0.0:7400"]
            command += ["--advertise", net.peers[node], "--http", "0.0.0.0:7401", "--seeds", ",".join(net.peers[:3])]
            self.processes[node] = subprocess.Popen(command, stderr=open(self.log(node), "ab"), env=self.environment(node))


with Machines(5, seeds=3, flags=[]) as nodes:
    nodes.urls = [f"http://{it}" for it in net.http]
    nodes.addresses = net.peers
    nodes.found()
    nodes.restart(3, 4)
    nodes.await_voters(5)
    fit = nodes.new_fit(nodes.upload(sites(50)))
    time.sleep(2)
    leader = {id: node for node, id in nodes.ids().items()}[nodes.status()["leader"]]
    moved = next(it for it in range(3) if it != leader)
    taker = next(it for it in range(5) if it not in (leader, moved))
    few, many = [leader, taker], [it for it in range(5) if it not in (leader, taker)]
    ip = lambda node, *words: subprocess.run([*net.enter(node), "ip", *words, "dev", "eth0"], check=True)
    # As if the bridge were cut in two: a side has its own owner of the address, and hears nothing of the other side.
    mac = lambda node: subprocess.check_output([*net.enter(node), "ip", "-br", "link", "show", "eth0"], text=True).split()[2]
    macs = [mac(node) for node in range(5)]
    for side, other in (few, many), (many, few):
        for node in side:
            rule = f"type filter hook ingress device eth0 priority 0; ether saddr {{ {', '.join(macs[it] for it in other)} }} drop;"
            subprocess.run([*net.enter(node), "nft", "-f-"], input=f"table netdev cut {{ chain c {{ {rule} }}; }}", text=True, check=True)
    ip(taker, "addr", "add", f"{net.hosts[moved]}/32")
    ip(leader, "neigh", "replace", net.hosts[moved], "lladdr", macs[taker], "nud", "reachable")  # Its gratuitous ARP.
    time.sleep(12)

    def save(node):
        done = patiently(lambda: nodes.evaluate(fit, POINT | {"range": 0.1 * (1 + node)}, node=node, nodes=1), 20)
        return (done["seq"], done["state"], done.get("loglik")) if isinstance(done, dict) else None

    saved = [save(leader), save(next(it for it in many if it != moved))]
    ip(taker, "addr", "del", f"{net.hosts[moved]}/32")
    ip(leader, "neigh", "flush")
    for node in range(5):
        subprocess.run([*net.enter(node), "nft", "delete table netdev cut"], check=True)
    time.sleep(10)
    read = lambda node: [(it["seq"], it["state"], it.get("loglik")) for it in nodes.request("GET", f"/v1/fits/{fit}/evaluations", node=node)["evaluations"]]
    after = [patiently(lambda: read(node), 10) for node in range(5)]

lost = [it for it in saved if it and any(isinstance(now, list) and it not in now for now in after)]
verdict(bool(lost), f"sides {few} and {many} acknowledged {saved}; after the cut the nodes have {after}")
