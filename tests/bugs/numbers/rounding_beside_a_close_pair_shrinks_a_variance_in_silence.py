"""With no nugget, the variances beside two sites that are 1e-5 ranges apart must be right to 1%, in any units."""

import exact
import numpy as np
import pandas as pd
from _numerics_common import evaluate, one_node
from verdict import verdict

VARIANCE = 1e30
POINT = {"variance": VARIANCE, "range": 1, "smoothness": 6, "nugget": 0}
# These are so far apart that only the first and its twin matter to the new sites.
LATTICE = np.mgrid[:59, :100].reshape(2, -1).T * 200.0 + 7
NEW = LATTICE[0] + np.geomspace(1e-2, 1, 40)[:, None] * [1, 0]


def silent_error(cluster, apart):
    """The largest as a share of the variance, and the bound as a share of the field's."""
    sites, values = (
        np.vstack([LATTICE, LATTICE[0] + [apart, 0]]),
        np.random.default_rng(1).normal(size=len(LATTICE) + 1),
    )
    values[-1] = values[0] + 0.3 * apart
    table = pd.DataFrame(sites, columns=["x", "y"]).assign(value=values * VARIANCE**0.5)
    prediction = evaluate(cluster, table, POINT, predict=dict(zip("xy", NEW.T.tolist(), strict=False)))["prediction"]
    right = exact.Solution(sites[[0, -1]], False, values[[0, -1]], POINT, new_points=NEW).variances
    return (abs(prediction["variance"] - right) / np.maximum(right, 1e-7 * VARIANCE)).max(), prediction[
        "variance_error_bound"
    ] / VARIANCE


with one_node() as cluster:
    assert silent_error(cluster, 1e-3)[0] < 1e-3
    error, bound = np.max([silent_error(cluster, apart) for apart in (2e-5, 1.5e-5, 1.2e-5)], axis=0)

verdict(
    error > 0.01, f"a variance is off by {float(error):.1%} of itself; the bound is up to {bound:.1e} of the field's"
)
