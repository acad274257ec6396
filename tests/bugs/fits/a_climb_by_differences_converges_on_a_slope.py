"""A fit that climbs by differences says `converged`, with no warning, though a tenth of its nugget gains over 10.

1503f7b6 said that these fits had not converged. A right program reaches the peak, or says that it has not.
"""

import numpy as np
import pandas as pd
from _numerics_common import evaluate, fitted, one_node
from verdict import verdict


def gain(seed, noise, **fixed):
    """What a smaller nugget alone adds to a fit that has converged."""
    rng = np.random.default_rng(seed)
    table = pd.DataFrame(rng.random((rng.choice([30, 60]), 2)), columns=["x", "y"])
    rng.integers(4), rng.integers(4), rng.random()
    table["value"] = 1000 * table.x + np.exp(table.y) + noise * rng.standard_normal(len(table))
    fit = fitted(cluster, table, mean={"reml": False}, fixed=fixed)
    if not fit["converged"]:
        return 0
    beside = fit["parameters"] | {"nugget": fit["parameters"]["nugget"] / 10}
    return evaluate(cluster, table, beside, mean={})["loglik"] - fit["loglik"]


with one_node() as cluster:
    assert gain(9, 1, smoothness=2.5) < 0.01
    gains = [gain(9, 1e-6, smoothness=2.5), gain(10, 1e-4)]

verdict(max(gains) > 0.01, f"beside the converged fits, a tenth of the nugget gains {gains}")
