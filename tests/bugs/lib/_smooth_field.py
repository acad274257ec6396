"""A very smooth field with next to no nugget, and its predictions against 30 digits."""

import exact
import maps
import numpy as np
import pandas as pd
from _numerics_common import one_node, upload

RNG = np.random.default_rng(0)
DATA = pd.DataFrame(RNG.random((300, 2)), columns=["x", "y"]).eval("value = sin(3 * x) + y ** 2")
NEW = pd.DataFrame(RNG.random((20, 2)), columns=["x", "y"])
SITES, VALUES = DATA[["x", "y"]].to_numpy(), DATA.value.to_numpy()


def point(nugget):
    return {"variance": 1, "range": 1, "smoothness": 2.5, "nugget": nugget}


def asked(nugget, places, **fields):
    with one_node() as cluster:
        return maps.run(cluster, cluster.new_fit(upload(cluster, DATA)), point(nugget), places, **fields)


def assert_right(evaluation, found, means, variances):
    """No variance may be too small, nor over 1% too large without a warning."""
    prediction, excess = evaluation["prediction"], found["variance"] / variances - 1
    assert "loglik" not in evaluation and "logdet" not in evaluation
    assert all(abs(found["mean"] - means) <= np.minimum(prediction["mean_error_bound"], 1e-3 * np.sqrt(variances)))
    assert all(found["variance"] - variances <= prediction["variance_error_bound"])
    assert -1e-4 < excess.min() and excess.max() < (0.1 if prediction.get("warnings") else 0.01), excess


def refusal_of_draws(nugget):
    evaluation, found = asked(nugget, NEW, draws=4000, seed=1)
    if found is not None:
        truth = exact.Solution(SITES, False, VALUES, point(nugget), new_points=NEW.to_numpy())
        assert_right(evaluation, found, truth.means, truth.variances)
        errors = found.filter(like="draw").to_numpy() - truth.means[:, None]
        assert all(abs(np.sqrt((errors**2).mean(axis=1) / truth.variances) - 1) < 0.05)
    return evaluation.get("error")


def refusal_to_leave_one_out(nugget):
    evaluation, found = asked(nugget, None)
    if found is not None:
        others = ~np.eye(len(DATA), dtype=bool)[::10]
        truths = [exact.Solution(SITES[it], False, VALUES[it], point(nugget), new_points=SITES[~it]) for it in others]
        assert_right(evaluation, found[::10], *np.array([[it.means[0], it.variances[0] + nugget] for it in truths]).T)
    return evaluation.get("error")
