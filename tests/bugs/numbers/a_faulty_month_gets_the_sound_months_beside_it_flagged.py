"""A screening must flag a sensor's faulty month, and at most a few days more."""

import numpy as np
import pandas as pd
from _drawn_network import given
from _maps_common import node, shell
from scipy.spatial.distance import cdist
from verdict import verdict

POINT = {"variance": 0.11, "range": 600, "smoothness": 0.5, "nugget": 0.01, "time_range": 1.4}
POINT |= {"static_variance": 0.025, "drift_variance": 0.011, "drift_range": 100, "effect_variance": 0.001}
STATIONS, DAYS, MONTH = 40, 365, range(150, 180)


def year(seed):
    """The rows, station by station, so that the first 365 are the first sensor's."""
    random, lag = np.random.default_rng(seed), np.abs(np.subtract.outer(range(DAYS), range(DAYS)))
    sites = pd.DataFrame((600 * random.random((STATIONS, 2))).round(3), columns=["x", "y"])
    shared = POINT["variance"] * np.exp(-lag / POINT["time_range"]) + POINT["static_variance"]
    own = (
        POINT["drift_variance"] * np.exp(-lag / POINT["drift_range"])
        + POINT["effect_variance"]
        + POINT["nugget"] * np.eye(DAYS)
    )
    field, rest = (random.standard_normal((STATIONS, DAYS)) @ np.linalg.cholesky(it).T for it in (shared, own))
    logs = 3 + np.linalg.cholesky(np.exp(-cdist(sites, sites) / POINT["range"])) @ field + rest
    return sites.merge(pd.DataFrame({"time": range(DAYS)}), how="cross").assign(value=np.exp(logs).ravel())


with node() as folder:

    def flagged_days(rows):
        rows.to_csv(folder / "rows.csv", index=False)
        found = shell(
            "validate", folder / "rows.csv", "--covariance=network", "--transform=log", given(POINT), "--screen"
        )
        return {row - 1 for row in found["flagged"] if row <= DAYS}

    counts = []
    for seed in range(3):
        rows = year(seed)
        assert len(flagged_days(rows)) <= 1, "the control, with no fault"
        rows.loc[MONTH, "value"] *= 3
        days = flagged_days(rows)
        assert len(days & set(MONTH)) >= 27, days
        counts.append(len(days - set(MONTH)))
verdict(
    np.median(counts) > 10,
    f"beside 30 faulty days, {counts} sound days of that sensor are flagged in three years; right is a few at most",
)
