"""A firewall closes the leader's port to new connections, and spares those that exist.

Heartbeats still reach it, but no request through another node does. A right program gets them there.
"""

import re
import time

from _firewalled_nodes import Wired
from _storage_nodes import patiently
from cluster import wait_until
from verdict import verdict

SECONDS = 120


def leaders_among(some):
    """By their logs, since a request would open the connection that must be lacking."""
    latest = {node: re.findall("(no longer )?leading the cluster", nodes.log(node).read_text())[-1:] for node in some}
    return [node for node in some if latest[node] == [""]]


with Wired(5) as nodes:
    nodes.begin()
    nodes.await_voters(5)
    # Nodes dial a new leader for their heartbeats at once, and for requests only when they have one.
    (first,) = nodes.having("leader")
    nodes.kill(first)
    living = [node for node in nodes.all if node != first]
    wait_until(lambda: leaders_among(living), "another leader")
    time.sleep(5)
    leader = wait_until(lambda: leaders_among(living), "a leader")[0]
    other = next(node for node in living if node != leader)
    nodes.filter(leader, "iifname eth0 tcp dport 7400 tcp flags & (syn | ack) == syn drop")
    began = time.monotonic()
    answer = patiently(lambda: nodes.request("GET", "/v1/fits", node=other), SECONDS)
    seconds, leaders = time.monotonic() - began, leaders_among(living)
verdict(
    isinstance(answer, Exception),
    f"{seconds:.0f} s after node {leader}'s port was closed, node {other} answers {answer}; the leaders are {leaders}",
)
