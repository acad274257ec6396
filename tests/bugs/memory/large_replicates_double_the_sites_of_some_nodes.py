"""With three large replicates, some of 16 nodes hold over eight times their share of the sites.
On one strip of the same area, none holds over four.

A node may borrow from two on either side. So a right program holds at most five shares and a halo.
"""

import tempfile

import numpy as np
from cluster import Cluster, metric
from tight_nodes import POINT, csv
from verdict import needs, verdict

SITES, NODES = 200_000, 16

needs(gibibytes=12)
rng = np.random.default_rng(1)
rows = {"x": 8 * rng.random(SITES), "y": rng.random(SITES), "value": rng.standard_normal(SITES)}
flags = ["--memory", "1GiB", "--", "--failure-timeout", "60"]
with tempfile.TemporaryDirectory() as folder, Cluster(NODES, folder, flags=flags) as cluster:
    fit = cluster.new_fit(cluster.upload(csv(rows | {"day": np.arange(SITES) % 3})))
    evaluation = cluster.evaluate(fit, POINT | {"nugget": 1}, nodes=NODES, replicate="day")
    assert evaluation["state"] == "saved", evaluation
    held = sorted(int(metric(cluster, "peak_sites", node)) for node in range(NODES))
verdict(held[-1] > 6 * SITES / NODES, f"a share is {SITES // NODES} sites, and the nodes held {held}")
