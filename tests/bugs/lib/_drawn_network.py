"""A complete panel that is drawn from `network`, and its exact log-likelihood by the eigenvectors in space."""

import numpy as np
import pandas as pd
from reference import correlation
from scipy.spatial.distance import cdist


def parts(sites, days, point):
    """The correlation in space, and the covariances in time of the field and of a station's own terms."""
    lag = np.abs(np.subtract.outer(range(days), range(days)))
    shared = point["variance"] * np.exp(-lag / point["time_range"]) + point["static_variance"]
    own = (
        point["drift_variance"] * np.exp(-lag / point["drift_range"])
        + point["effect_variance"]
        + point["nugget"] * np.eye(days)
    )
    return correlation(cdist(sites, sites) / point["range"], point["smoothness"]), shared, own


def drawn(stations, days, point, seed):
    """The rows, station by station."""
    random = np.random.default_rng(seed)
    sites = pd.DataFrame((700 * random.random((stations, 2))).round(3), columns=["x", "y"])
    in_space, *in_time = map(np.linalg.cholesky, parts(sites, days, point))
    field, rest = (random.standard_normal((stations, days)) @ lower.T for lower in in_time)
    return sites.merge(pd.DataFrame({"time": range(days)}), how="cross").assign(
        value=(50 + in_space @ field + rest).ravel().round(2)
    )


def loglik(rows, point):
    """Of rows in that order, with an estimated intercept."""
    days = rows["time"].nunique()
    in_space, shared, own = parts(rows[["x", "y"]][::days], days, point)
    sizes, vectors = np.linalg.eigh(in_space)
    lowers = np.linalg.cholesky(sizes[:, None, None] * shared + own)
    columns = np.stack(
        [vectors.T @ it.reshape(-1, days) for it in (np.ones(len(rows)), rows["value"].to_numpy())], axis=2
    )
    ones, values = np.linalg.solve(lowers, columns).reshape(-1, 2).T
    squares = values @ values - (ones @ values) ** 2 / (ones @ ones)
    return -(len(rows) * np.log(2 * np.pi) + squares) / 2 - np.log(np.diagonal(lowers, axis1=1, axis2=2)).sum()


def given(point):
    """The flag that gives these parameters."""
    return "--with=" + ",".join(f"{name}={value}" for name, value in point.items())
