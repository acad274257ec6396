"""A fit that climbs by differences says `converged`, with no warning, though a tenth of its nugget gains over 10.

1503f7b6 said that these fits had not converged. A right program reaches the peak, or says that it has not.
"""

import mpmath
import numpy as np
import pandas as pd
from _numerics_common import fitted, one_node
from test_precise_gradient import matrix
from verdict import verdict


def loglik(table, point):
    """Less its constant, to 50 digits. The program may refuse such a point, since it cannot vouch for eight."""
    with mpmath.workdps(50):
        sigma = matrix(table.assign(group=0, noise=0), {name: mpmath.mpf(it) for name, it in point.items()}, {})
        lower, white = mpmath.cholesky(sigma), []
        for row, value in enumerate(table.value):
            explained = sum(it * lower[row, c] for c, it in enumerate(white))
            white.append((np.array([1, value]) - explained) / lower[row, row])
        ones, values = np.array(white).T
        quadratic = values @ values - (ones @ values) ** 2 / (ones @ ones)
        return float(-quadratic / 2 - sum(mpmath.log(lower[row, row]) for row in range(len(table))))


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
    return loglik(table, beside) - loglik(table, fit["parameters"])


with one_node() as cluster:
    assert gain(9, 1, smoothness=2.5) < 0.01
    gains = [gain(9, 1e-6, smoothness=2.5), gain(10, 1e-4)]

verdict(max(gains) > 0.01, f"beside the converged fits, a tenth of the nugget gains {gains}")
