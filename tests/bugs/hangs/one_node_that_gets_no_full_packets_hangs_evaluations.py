"""The way to or from one node of four drops packets of full size, as after a wrong MTU on a switch or a tunnel.

Its heartbeats are short, and pass. Every evaluation must be saved, and the node must get work again once that is over.
"""

import itertools
import time

from _firewalled_nodes import Wired
from _runtime_scenes import outcome_within
from cluster import wait_until
from samples import point, sites
from verdict import verdict

SECONDS = 180
ALL = {"nodes": 4, "tile": 64}


def unsaved(nodes, dataset, door, first):
    """Twelve evaluations in fits of their own, so that every node gets some. The first asks for all nodes."""
    fits, deadline = [nodes.new_fit(dataset, door) for _ in range(12)], time.monotonic() + SECONDS
    for step, fit in enumerate(fits, first):
        nodes.submit(fit, point(step), door, **(ALL if step == first else {}))
    ended = [outcome_within(nodes, fit, 0, max(1, deadline - time.monotonic()), node=door) for fit in fits]
    return [(it["state"], it.get("error") or it.get("waiting_for")) for it in ended if it["state"] != "saved"]


with Wired(4, flags=["--threads=2"]) as nodes:
    nodes.begin()
    dataset = nodes.upload(sites(900))
    assert not (left := unsaved(nodes, dataset, 0, 0)), f"the control: {left}"

    steps, fit = itertools.count(12, 12), nodes.new_fit(dataset)
    for way in "to a worker", "from a worker", "to the leader":
        (leader,), (victim,) = nodes.having("leader"), nodes.having("leader" if "leader" in way else "other")
        others = [node for node in nodes.all if node != victim]
        senders, receivers = ([victim], others) if "from" in way else (others, [victim])
        hosts = ", ".join(nodes.network.hosts[node] for node in senders)
        for node in receivers:
            nodes.filter(node, f"ip saddr {{ {hosts} }} meta length > 1450 drop")
        door = others[0] if victim == leader else leader
        if left := unsaved(nodes, dataset, door, next(steps)) or unsaved(nodes, dataset, door, next(steps)):
            break
        nodes.network.heal()
        nodes.await_calm()
        wait_until(lambda: nodes.evaluate(fit, point(0), **ALL)["report"]["nodes"] == 4, "work for the node")
verdict(bool(left), f"with no full packets {way}, {len(left)} of 12 evaluations are not saved {left[:2]}")
