"""Holds work up on purpose, and reads what it says that it waits for. `python -m audit.stalls SEED`.

The failure timeout is long, so a paused node stays in its gang.
"""

import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from cluster import Cluster, wait_until

from . import jobs

NODES = 5
ROUTES = {
    "double": (9000, {"precision": "double", "tile": 256}),
    "whole": (9000, {"method": "cholesky"}),
    "multiscale": (30_000, {"method": "multiscale", "gradient": True}),
    "left_out": (12_000, {"method": "multiscale", "leave_one_out": True}),
}


def standing(cluster, path, node):
    """The evaluation, once its progress has not moved for five seconds."""
    seen = []
    while len(seen) < 6 or len({it.get("progress") for it in seen[-6:]}) > 1:
        seen.append(cluster.request("GET", path, node=node))
        time.sleep(1)
    return seen[-1]


def stall(cluster, path, place):
    """Pauses the node at this place in the gang, and yields a node that still answers. Yields nothing if it is too late."""
    under_way = lambda it: (it.get("progress") or it["state"] in ("saved", "failed")) and it
    gang = wait_until(lambda: under_way(cluster.request("GET", path)), "progress", 600).get("gang", [])
    leader = next(it["url"] for it in cluster.request("GET", "/v1/status")["nodes"] if it["role"] == "leader")
    gang = [url for url in gang if url != leader]
    if gang:
        victim = cluster.urls.index(gang[place % len(gang)])
        cluster.pause(victim)
        try:
            yield cluster.urls.index(leader)
        finally:
            cluster.resume(victim)


def shown(cluster, rng):
    """Each stall's name, and what was shown of it."""
    for route, (sites, fields) in ROUTES.items():
        fit = cluster.new_fit(cluster.upload(jobs.plane(rng, sites).to_csv(index=False)))
        for place in 0, -1:
            seq = cluster.submit(fit, jobs.point(rng), nodes=NODES, **fields)
            path = f"/v1/fits/{fit}/evaluations/{seq}"
            for node in stall(cluster, path, place):
                yield f"{route}, member {place} paused", standing(cluster, path, node)
                later = cluster.submit(fit, jobs.point(rng), node, nodes=NODES, **fields)
                yield "the next of its fit", standing(cluster, f"/v1/fits/{fit}/evaluations/{later}", node)
                cluster.request("POST", f"/v1/fits/{fit}/evaluations/{later}/cancel", node=node)
            cluster.request("POST", f"{path}/cancel")
    dataset = cluster.upload(jobs.plane(rng, 30_000).to_csv(index=False))
    path = "/v1/fits/" + cluster.new_fit(dataset, optimize={})
    yield "a fit before its first evaluation", cluster.request("GET", path)
    wait_until(lambda: cluster.request("GET", path)["evaluations"], "a starting point", 600)
    for node in stall(cluster, f"{path}/evaluations/0", -1):
        yield "a fit's evaluation", standing(cluster, f"{path}/evaluations/0", node)
        yield "that fit", cluster.request("GET", path, node=node)


def main(seed):
    silent = 0
    flags = ["--memory", "1GiB", "--", "--failure-timeout", "120"]
    with tempfile.TemporaryDirectory() as root, Cluster(NODES, Path(root), flags=flags) as cluster:
        for name, it in shown(cluster, np.random.default_rng(int(seed))):
            silent += it["state"] in ("queued", "running") and not it.get("waiting_for")
            print(f"{name}: {it['state']}, waiting for {it.get('waiting_for')}", flush=True)
    return silent


if __name__ == "__main__":
    sys.exit(bool(main(*sys.argv[1:])))
