"""Once the ledger has moved a fit's results to pages on disk, the fit's next near points are not smoothed.

api.md promises that a point very near one of the last 64 of its fit is smoothed. The ledger shelves all settled
evaluations after each MiB of results, whoever made them. A listing that begins on a page ends with the last page, and
says that there is more, but `tied` read no further (crates/node/src/neighbours/mod.rs). So for up to 64 points,
finite differences were noise.

A right program smooths the same points, whatever other fits do. In the control nothing is shelved.
"""

import tempfile
import time

import numpy as np
from cluster import Cluster
from verdict import verdict

POINT = {"variance": 1.0, "range": 0.1, "smoothness": 0.5, "nugget": 0.1}
COVARIATES = [f"c{k}" for k in range(100)]
ROWS = np.random.default_rng(0).random((300, 3 + len(COVARIATES))).tolist()
CSV = "".join(",".join(map(str, row)) + "\n" for row in [["x", "y", "value", *COVARIATES], *ROWS])

with tempfile.TemporaryDirectory() as folder, Cluster(1, folder) as cluster:
    dataset = cluster.upload(CSV)

    def smoothed_from(other_results):
        """Of a step of 1e-8 from the fit's second point. Each other result has 10,000 covariances of coefficients."""
        fit, other = cluster.new_fit(dataset), cluster.new_fit(dataset)
        cluster.evaluate(fit, POINT | {"range": 0.2})
        for count in range(other_results):
            answer = cluster.evaluate(other, POINT | {"variance": 1 + count}, mean={"covariates": COVARIATES})
            assert answer["state"] == "saved", answer
        time.sleep(2)  # The leader shelves at its next tick.
        cluster.evaluate(fit, POINT)
        return cluster.evaluate(fit, POINT | {"range": 0.1 + 1e-8})["report"].get("smoothed_from")

    assert smoothed_from(0) == 1, "the control"
    found = smoothed_from(30)

verdict(found != 1, f"beside another fit's results, `smoothed_from` is {found}; without them it is 1")
