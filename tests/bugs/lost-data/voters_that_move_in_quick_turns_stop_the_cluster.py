"""Two voters of three move to new addresses with their folders, the second as soon as the first is ready. The cluster stays down.

A vote stays with the old address for a failure timeout, although the node is ready long before that.
A right program serves, since every disk is up. With the argument `control`, the first vote is awaited.
"""

import signal
import sys
import time

from _storage_nodes import Nodes, patiently
from cluster import wait_until
from verdict import verdict

with Nodes(6, seeds=3) as nodes:
    nodes.found()
    nodes.await_voters(3)
    leader = next(nodes.urls.index(it["url"]) for it in nodes.status()["nodes"] if it["role"] == "leader")
    first, second = (node for node in range(3) if node != leader)
    places = [0, 1, 2]

    def move(node):
        nodes.kill(node, sent=signal.SIGINT)
        places[node] = node + 3
        nodes.data(node).rename(nodes.data(places[node]))
        nodes.seed_addresses = [nodes.addresses[place] for place in places]
        nodes.start(places[node])

    def votes(node):
        return any(it["url"] == nodes.urls[node] and it["role"] == "voter" for it in nodes.status(leader)["nodes"])

    move(first)
    nodes.await_ready(places[first])
    if "control" in sys.argv:
        wait_until(lambda: votes(places[first]), "its vote")
        time.sleep(1)
    move(second)
    time.sleep(8)
    answer = patiently(lambda: nodes.status(leader), 15)
    verdict(not isinstance(answer, dict), "it serves" if isinstance(answer, dict) else str(answer))
