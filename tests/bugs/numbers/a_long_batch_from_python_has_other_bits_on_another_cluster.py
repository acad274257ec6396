"""One call of `model.logliks` with 48 points gives other last digits on three nodes than on one. There is no fault.

The client sends each further point when an earlier one has ended, and the point learns from whichever happens to be the
latest to have ended. That depends on how many run side by side, and how fast. The control asks for points one at a
time, and has the same bits on both. The values keep their bound, but a grid or a population search cannot be repeated.

Promises: P110 and P14 (the same points in the same order and batches give the same bits on any gang of like CPUs).

Cause: `Series.run` keeps a sliding window of 32 requests (clients/python/src/cholla/series.py), and the node takes the
teacher from `fit.settled` at that moment (crates/node/src/http/submitter.rs).

A right program makes what a point learns depend only on its place in the call: the client sends whole windows, or names
the teacher.
"""

import tempfile

import cholla
import numpy as np
from cluster import Cluster
from verdict import verdict

SITES, POINTS = 20_000, 48
rng = np.random.default_rng(1)
sites = rng.random((SITES, 2))
values = np.sin(7 * sites[:, 0]) * np.cos(5 * sites[:, 1]) + rng.normal(0, 0.7, SITES)
points = np.array([1.0, 0.1, 0.5, 0.4]) * np.exp(rng.normal(0, 0.12, (POINTS, 4)))


def logliks(nodes, threads):
    with tempfile.TemporaryDirectory() as folder, Cluster(nodes, folder, threads) as cluster:
        handle = cholla.Cluster(cluster.urls[0], cluster.token)
        one_by_one, batch = (cholla.Model.from_arrays(sites, values, cluster=handle) for _ in range(2))
        return [one_by_one.loglik(it) for it in points[:8]], batch.logliks(points)


(control, batch), (its_twin, other_batch) = logliks(1, 4), logliks(3, 2)
assert control == its_twin, "the control differs"
differ = np.flatnonzero(batch != other_batch)
verdict(
    differ.size > 0,
    f"{differ.size} of {POINTS} points had other bits, {differ.tolist()}; one at a time, 8 of 8 had the same",
)
