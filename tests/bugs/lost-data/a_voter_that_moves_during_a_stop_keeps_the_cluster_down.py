"""Three nodes are killed amid work, and one comes back with its folder at a new address. The seeds are as they were.
With all three up on sound disks, the cluster waited for the old address.

A right cluster goes on by itself, and gives the new address a vote. It is the leader that moves, whose log is the
longest.
"""

import contextlib
import threading

from _storage_nodes import Nodes, patiently
from cluster import history, wait_until
from samples import point, sites
from verdict import verdict


def keep_saving(node):
    with contextlib.suppress(Exception):
        while True:
            saved.append(nodes.evaluate(fit, point(len(saved) % 5), node))


with Nodes(4, seeds=3) as nodes:
    nodes.found()
    fit, saved = nodes.new_fit(nodes.upload(sites(50))), []
    leader = next(nodes.urls.index(it["url"]) for it in nodes.status()["nodes"] if it["role"] == "leader")
    clients = [threading.Thread(target=keep_saving, args=[node]) for node in range(3)]
    for client in clients:
        client.start()
    wait_until(lambda: len(saved) >= 10, "some results")
    others = [node for node in range(3) if node != leader]
    nodes.kill(*others)
    nodes.kill(leader)
    for client in clients:
        client.join()

    nodes.data(leader).rename(nodes.data(3))
    nodes.start(*others, 3)
    read = patiently(lambda: history(nodes, fit, 3), 30)
    if isinstance(read, list):
        wait_until(lambda: nodes.ids(3).get(3) in nodes.status(3)["voters"], "the new voter")

is_right = isinstance(read, list) and all(result in read for result in saved)
verdict(not is_right, "it has every saved result" if is_right else f"it says {read}")
