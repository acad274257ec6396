"""A firewall closes the ports of all followers to new connections, and one of them is elected. Requests through the
others are refused until they have hung up on it, and it evicts sound members meanwhile.

A right program sends them over the connections that exist."""

import time

from _firewalled_nodes import Wired
from _storage_nodes import patiently
from cluster import wait_until
from verdict import verdict


def leaders():
    """By their logs, since a request would open the connection that must be lacking."""
    return [node for node in living if "leading the cluster" in nodes.log(node).read_text()]


with Wired(3) as nodes:
    nodes.begin()
    # By then each node has dialled each voter for its heartbeats.
    time.sleep(25)
    (first,) = nodes.having("leader")
    living = [node for node in nodes.all if node != first]
    nodes.kill(first)
    leader = wait_until(leaders, "another leader")[0]
    time.sleep(2)
    (other,) = set(living) - {leader}
    nodes.filter(leader, "iifname eth0 tcp dport 7400 tcp flags & (syn | ack) == syn drop")
    answer = patiently(lambda: nodes.request("GET", "/v1/fits", node=other), 0)
verdict(isinstance(answer, Exception), f"the first request through another node got {answer}")
