"""With too small a fixed nugget the best smoothness is below 0.05, and a fit must reach it."""

import numpy as np
from _numerics_common import one_node
from calibration import FIELD, Scene, drawn, fitted
from scipy import optimize, spatial, special, stats
from verdict import verdict

table, _ = drawn(np.random.default_rng(4), Scene(FIELD | {"nugget": 1, "range": 0.3}, "", sites=150))
apart = spatial.distance.pdist(table[["x", "y"]]) / 0.3


def loglik(variance, nu):
    correlations = 2 ** (1 - nu) / special.gamma(nu) * apart**nu * special.kv(nu, apart)
    sigma = variance * spatial.distance.squareform(correlations) + (variance + 0.01) * np.eye(len(table))
    return stats.multivariate_normal(cov=sigma).logpdf(table.value)


with one_node() as cluster:
    fit = fitted(cluster, table, fixed={"nugget": 0.01, "range": 0.3})

found = [fit["parameters"][name] for name in ("variance", "smoothness")]
assert fit["converged"] and abs(fit["loglik"] / loglik(*found) - 1) < 1e-8, fit
gain = -optimize.minimize(lambda logs: -loglik(*np.exp(logs)), np.log(found)).fun - fit["loglik"]
verdict(gain > 0.02, f"it ends at a smoothness of {found[1]:.3f}, which is {gain:.2f} below the peak")
