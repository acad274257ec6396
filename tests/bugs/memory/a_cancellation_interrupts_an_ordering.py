"""Cancelling an evaluation of two million sites must stop it within seconds, while they are read, ordered or prepared.

A gang makes their stored form together. For a model in time, one node loads them all.
"""

import tempfile

import numpy as np
from cluster import Cluster
from tight_nodes import POINT, csv, processor_times, seconds_until_idle
from verdict import verdict

rng, longest = np.random.default_rng(0), 0
data = csv({name: rng.random(2_000_000) for name in ("x", "y", "time", "value")})
for nodes, covariance, further in [(2, "matern", {}), (1, "spacetime", {"time_range": 3})]:
    with tempfile.TemporaryDirectory() as folder, Cluster(nodes, folder, flags=["--memory", "16GiB"]) as cluster:
        dataset = cluster.upload(data)
        seconds_until_idle(cluster)
        for seconds in (0.3, 1, 2, 4):
            fit, began = cluster.new_fit(dataset), sum(processor_times(cluster))
            cluster.submit(fit, POINT | further, covariance=covariance)
            while sum(processor_times(cluster)) < began + seconds:
                seen = cluster.request("GET", f"/v1/fits/{fit}/evaluations/0?wait=0.1")
                assert seen["state"] in ("queued", "running"), seen
            cluster.request("POST", f"/v1/fits/{fit}/cancel")
            longest = max(longest, seconds_until_idle(cluster))
verdict(longest > 3, f"a node took up to {longest:.1f} s of processor time after a cancellation")
