"""A node that could not hear every voter advised `cholla recover --accept-loss`, while the others went on working.

A follower of five restarts while it is cut off: from the leader and one more voter, or from all with the leader in its
rack, or from all by a firewall that refuses connections. It must name the voters that it misses, and must advise
nothing that gives up data. Once the network has healed, it joins by itself.
"""

import re

from _firewalled_nodes import Wired
from _storage_nodes import patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict

# A node logs why it waits once in each failure timeout, and would take two of them for proof of a standstill.
WARNINGS = 4


def cut(nodes, these, those):
    nodes.network.cut(these, those)
    nodes.network.cut(those, these)


def cut_from_two(nodes, node, leader, others):
    cut(nodes, [node], [leader, others[0]])


def cut_with_its_rack(nodes, node, leader, others):
    cut(nodes, [node, leader], others)


def refused_by_all(nodes, node, leader, others):
    for other in leader, *others:
        nodes.filter(other, f"ip saddr {nodes.network.hosts[node]} meta l4proto tcp reject with tcp reset")


def advice_when(fault):
    with Wired(5, flags=["--failure-timeout=2"]) as nodes:
        nodes.begin()
        nodes.await_voters(5)
        fit = nodes.new_fit(nodes.upload(sites(30)))
        (leader,), (node, *others) = nodes.having("leader"), nodes.having("voter")
        nodes.kill(node)
        nodes.log(node).unlink()
        fault(nodes, node, leader, others)
        nodes.start(node)

        def has_waited():
            lines = nodes.log(node).read_text().splitlines()
            return sum("waiting for the voters" in line for line in lines) >= WARNINGS

        wait_until(has_waited, "the node's warnings")
        said = str(patiently(lambda: nodes.request("GET", "/v1/ready", node=node), 0))
        assert nodes.addresses[others[0]] in nodes.log(node).read_text()
        assert patiently(lambda: nodes.evaluate(fit, POINT, others[-1]), 60)["state"] == "saved"
        nodes.network.heal()
        nodes.await_ready(node)
        assert nodes.state(fit, node, 60) == "saved"
        everything = "\n".join([said, *(nodes.log(it).read_text() for it in nodes.all)])
        return re.search("cholla recover|accept-loss|folder away|empty folder", everything)


harmful = [fault.__name__ for fault in (cut_from_two, cut_with_its_rack, refused_by_all) if advice_when(fault)]
verdict(bool(harmful), f"faults in which a node advised giving up data: {harmful}; right is none")
