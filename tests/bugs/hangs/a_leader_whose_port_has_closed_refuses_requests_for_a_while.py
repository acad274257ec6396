"""A firewall closes a new leader's port to new connections. Requests through another node are refused for up to half
a minute, though its heartbeats arrive.

A right program sends them over the connection that exists."""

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
    (first,) = nodes.having("leader")
    living = [node for node in nodes.all if node != first]
    nodes.kill(first)
    leader = wait_until(leaders, "another leader")[0]
    time.sleep(2)
    (other,) = set(living) - {leader}
    nodes.filter(leader, "iifname eth0 tcp dport 7400 tcp flags & (syn | ack) == syn drop")
    answer = patiently(lambda: nodes.request("GET", "/v1/fits", node=other), 0)
verdict(isinstance(answer, Exception), f"the first request through another node got {answer}")
