"""The same near points in the same order have other log-likelihoods if a little time passes between their submissions.
No node fails, and nothing is cancelled or refused.

It breaks P14 and P110 (api.md: "The same points in the same order and batches give the same bits"), and the changelog's
"A batch from Python or R has the same bits on any cluster". 5f7bdd7f gives the same bits both ways.

Cause: `neighbours::foreseen` counts a gradient that is not yet saved as serving every point within reach. So it expects
none at point 3, which later finds one, and gives one to point 4. `Needs::are_met_by` (neighbours/mod.rs) asks only
whether a gradient is lacking, so point 4 runs with one that it does not need. That is another attempt with other noise,
and its gradient then serves later points.

A right program sends such an attempt back, as it does one that lacks a gradient.
"""

import tempfile
import time

import numpy as np
from _clients_differences import field
from cluster import Cluster
from verdict import verdict

NAMES, START = ["variance", "range", "smoothness", "nugget"], np.array([1, 15, 0.6, 0.1])
# A point and a difference, a second such pair, and two more steps. Each is in millionths of the parameters.
STEPS = [[0, 0, 0, 0], [0.01, 0, 0, 0], [170, 170, 170, 0], [170.01, 170, 170, 0], [170.01, 170, 400, 0]]
STEPS += [[175, 170, 400, 0]]


def logliks(pause):
    fit = cluster.new_fit(dataset)
    for step in STEPS:
        point = dict(zip(NAMES, (START * (1 + 1e-6 * np.array(step))).tolist(), strict=True))
        cluster.submit(fit, point, method="multiscale")
        time.sleep(pause)
    return [cluster.result(fit, seq)["loglik"] for seq in range(len(STEPS))]


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder) as cluster:
    dataset = cluster.upload(field(1000).to_csv(index=False))
    slow, fast = logliks(1), logliks(0)
    assert logliks(1) == slow, "the control"

verdict(slow != fast, f"sent at once, the log-likelihoods differ by {np.subtract(fast, slow).tolist()}")
