"""One analyst's long task held a node's only worker, and another's small evaluations waited for all of it.

A map's draws are simulated in one task, which can take minutes, and also has the node's workspace.
That broke the promise of equal time on a node's workers. A right node answers meanwhile, with the same bits.
Waits are in the node's own processor seconds, so a busy machine does not add to them.
"""

import itertools
import random
import tempfile
import time

from _node_and_children import cpu_seconds
from cluster import Cluster
from verdict import verdict

POINT = {"variance": 1, "range": 0.1, "smoothness": 0.5, "nugget": 0.05}
HEAD_START, ALLOWED = 5, 30


def table(rows, names="x,y"):
    lines = (",".join(map(str, (*row, random.gauss(0, 1)))) for row in rows)
    return "\n".join([f"{names},value", *lines, ""]).encode()


def scattered(count):
    return [(random.random(), random.random()) for _ in range(count)]


class Analyst:
    def __init__(self, cluster, name):
        self.cluster, self.token = cluster, cluster.request("POST", "/v1/tokens", {"name": name})["token"]

    def ask(self, path, body=None):
        return self.cluster.request("GET" if body is None else "POST", f"/v1/{path}", body, token=self.token)

    def submit(self, data, **fields):
        fit = self.ask("fits", {"dataset": self.ask("datasets", data)["id"]})["id"]
        path = f"fits/{fit}/evaluations"
        return f"{path}/{self.ask(path, {'parameters': POINT} | fields)['seq']}"

    def loglik(self, data, **fields):
        path, began = self.submit(data, **fields), cpu_seconds(self.cluster)
        while (found := self.ask(f"{path}?wait=1"))["state"] != "saved":
            assert found["state"] != "failed", found
            if cpu_seconds(self.cluster) > began + ALLOWED:
                verdict(True, f"an evaluation with {fields} waited for over {ALLOWED} processor seconds")
        print(f"{fields}: {cpu_seconds(self.cluster) - began:.1f} processor seconds", flush=True)
        return found["loglik"]


def draws(ann):
    grid = ann.ask("datasets", table(itertools.product([(i + 0.5) / 500 for i in range(500)], repeat=2)))
    return ann.submit(table(scattered(200)), predict_at=grid["id"], draws=40)


random.seed(1)
small = {"cholesky": table(scattered(200)), "multiscale": table(scattered(6000))}
with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, 1, ["--memory=3.5GiB"]) as cluster:
    ann, bob = Analyst(cluster, "ann"), Analyst(cluster, "bob")
    alone = [bob.loglik(data, method=method) for method, data in small.items()]
    path, began = draws(ann), cpu_seconds(cluster)
    while cpu_seconds(cluster) < began + HEAD_START:
        assert (found := ann.ask(path))["state"] not in ("failed", "saved"), found
        time.sleep(0.2)
    beside = [bob.loglik(data, method=method) for method, data in small.items()]
    if (found := ann.ask(path))["state"] != "running" or beside != alone:
        verdict(True, f"beside draws, bob got {beside} for {alone}, once ann had {found}")
verdict(False, "bob's evaluations ended while ann's draws went on")
