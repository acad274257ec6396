"""Draws that take less than the `seconds` quota are stopped as `over_quota`, on the gang that the cluster itself has chosen.

docs/operations.md stops an evaluation "that takes twice the quota". A right program saves it, as it does on one node.
"""

import math
import random
import tempfile
from pathlib import Path

from _runtime_scenes import analyst
from cluster import Cluster
from samples import POINT, sites
from verdict import verdict

NODES, draw = 12, random.Random(1)
DRAWS = {"predict": {axis: [draw.random() for _ in range(1000)] for axis in "xy"}, "draws": 200}

with tempfile.TemporaryDirectory() as folder, Cluster(NODES, folder, flags=["--memory", "1GiB"]) as cluster:

    def processor_time():
        stats = (Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")")[-1].split() for node in cluster.nodes)
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / 100

    def evaluate(**fields):
        return cluster.evaluate(cluster.new_fit(cluster.upload(sites(5000))), POINT, **DRAWS, **fields)

    before = processor_time()
    assert evaluate()["state"] == "saved"
    whole = processor_time() - before
    quota = math.ceil(1.2 * whole)
    cluster.request("POST", "/v1/quotas", {"seconds": quota})
    cluster.token = analyst(cluster, "ann")
    alone, ended = evaluate(nodes=1), evaluate()

seen = [it.get("error", "a result") for it in (alone, ended)]
verdict(seen != ["a result"] * 2, f"all nodes together need {whole:.1f} s; under a quota of {quota}, one node and the gang ended with {seen}")
