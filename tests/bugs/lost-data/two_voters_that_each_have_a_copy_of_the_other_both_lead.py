"""Two nodes vote, at two sites, and each site keeps a copy of the other's folder. The link between them is cut, and
each site starts its copy at a new address. If a moved folder could vote for its old seat, both sites would lead.

That would break B5 and B6, with no disk lost or old. A right program lets one site go on at most.
"""

import time

from _copied_folders import snapshot
from _firewalled_nodes import Wired
from _storage_nodes import patiently
from cluster import wait_until
from samples import POINT, sites
from verdict import verdict

A, B, COPY_OF_A, COPY_OF_B = range(4)
WEST, EAST = [A, COPY_OF_B], [B, COPY_OF_A]


def loglik(nodes, path, node, seconds):
    return patiently(lambda: nodes.request("GET", f"{path}?wait=2", node=node).get("loglik"), seconds)


def save(nodes, dataset, node):
    """The path and the log-likelihood of a new result, if that node takes work."""
    fit = patiently(lambda: nodes.request("POST", "/v1/fits", {"dataset": dataset}, node=node), 30)
    if isinstance(fit, dict):
        path = f"/v1/fits/{fit['id']}/evaluations"
        nodes.request("POST", path, {"parameters": POINT | {"variance": 1 + node}}, node=node)
        return f"{path}/0", wait_until(lambda: loglik(nodes, f"{path}/0", node, 30), "a result", 90)


def scene(copies):
    """Returns how many sites have saved a result, and how many of those are denied once the link is back."""
    with Wired(4) as nodes:
        nodes.seeds = 2
        nodes.found()
        dataset = nodes.upload(sites(30))
        for node, copy in snapshot(nodes, [A, B]).items():
            copy.rename(nodes.data(2 + node))
        nodes.network.cut(WEST, EAST)
        nodes.network.cut(EAST, WEST)
        nodes.start(*copies)
        saved = [it for node in (A, B) if (it := save(nodes, dataset, node))]
        nodes.network.heal()
        time.sleep(20)
        now = [[loglik(nodes, path, node, 15) for node in (A, B)] for path, _ in saved]
        print("copies", copies, "saved", saved, "and now A and B say", now)
        return len(saved), sum(it != [value] * 2 for it, (_, value) in zip(now, saved, strict=True))


leaders, denied = scene([COPY_OF_A, COPY_OF_B])
verdict(leaders > 1 or denied, f"{leaders} sites saved results, of which {denied} are denied afterwards")
