"""Under the very model that drew the data, a screening must flag no stretch that is well within its limit."""

import maps
import numpy as np
import pandas as pd
from _numerics_common import one_node
from dense_network import Network
from regression import open_fit
from verdict import verdict

POINT = {"variance": 1, "range": 0.12, "smoothness": 0.5, "nugget": 0.16, "time_range": 2}
POINT |= {"static_variance": 1, "effect_variance": 0.2, "drift_variance": 0.5, "drift_range": 20}
NETWORKS = 60


def false_stretches(cluster, stations, days):
    """The length of each flagged stretch that is under 5 standard errors off, with that exact figure."""
    rng = np.random.default_rng(1)
    rows = pd.DataFrame(rng.random((stations, 2)), columns=["x", "y"]).merge(
        pd.DataFrame({"time": range(days)}), how="cross"
    )
    sigma = Network(rows.assign(value=0.0), POINT).sigma
    lower, inverse = np.linalg.cholesky(sigma), np.linalg.inv(sigma)
    projected = inverse - np.outer(inverse.sum(1), inverse.sum(1)) / inverse.sum()
    for _ in range(NETWORKS):
        values = lower @ rng.standard_normal(len(rows))
        _, found = maps.run(
            cluster, open_fit(cluster, rows.assign(value=values)), POINT, covariance="network", mean={}, screen=4
        )
        for _, own in rows[found["flagged"] > 1].groupby("x"):
            exact = abs((projected @ values)[own.index].sum()) / projected[np.ix_(own.index, own.index)].sum() ** 0.5
            if exact < 5 and (found["flagged"][own.index] == len(own)).all():
                yield len(own), round(float(exact), 1)


with one_node() as cluster:
    control = list(false_stretches(cluster, 300, 6))
    assert len(control) <= 1, control
    stretches = list(false_stretches(cluster, 30, 60))

verdict(
    len(stretches) > 1,
    f"{len(stretches)} sound stretches are flagged in {NETWORKS} networks; their rows and standard errors: {stretches}",
)
