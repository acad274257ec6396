"""Draws of a smooth field take several times the quota of `seconds`, and are saved.

Work that outlasts its forecast should be stopped at twice the quota. But most of a simulation ran on other threads,
on all the machine's cores, and a run was charged only for the thread that took the task.
"""

import itertools
import random
import tempfile

from _node_and_children import cpu_seconds
from cluster import Cluster
from verdict import verdict

QUOTA, POINT = 2, {"variance": 1, "range": 0.007, "smoothness": 7, "nugget": 0.05}


def table(sites):
    return "\n".join(["x,y,value", *(f"{x},{y},{random.gauss(0, 1)}" for x, y in sites), ""])


random.seed(1)
with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, 1, ["--memory=2GiB"]) as cluster:
    cluster.request("POST", "/v1/quotas", {"seconds": QUOTA})
    cluster.token = cluster.request("POST", "/v1/tokens", {"name": "ann"})["token"]
    grid = cluster.upload(table(itertools.product([(i + 0.5) / 100 for i in range(115)], repeat=2)))
    fit = cluster.new_fit(cluster.upload(table((random.random(), random.random()) for _ in range(200))))
    before = cpu_seconds(cluster)
    path = f"/v1/fits/{fit}/evaluations/{cluster.submit(fit, POINT, predict_at=grid, draws=2)}?wait=1"
    while (found := cluster.request("GET", path))["state"] not in ("saved", "failed"):
        pass
    state, used = found["state"], cpu_seconds(cluster) - before
assert state == "saved" or found["error"]["code"] == "over_quota" and used > QUOTA, found
verdict(
    state == "saved" and used > 2.5 * QUOTA,
    f"under a quota of {QUOTA} s, draws were {state} after {used:.1f} processor seconds",
)
