"""A screening must find the fault of one of two monitors at a site, if the column of effects tells them apart."""

import numpy as np
import pandas as pd
from _drawn_network import given
from _maps_common import node, shell
from scipy.spatial.distance import cdist
from verdict import verdict

POINT = {"variance": 0.11, "range": 600, "smoothness": 0.5, "nugget": 0.01, "time_range": 1.4}
POINT |= {"static_variance": 0.025, "drift_variance": 0.011, "drift_range": 100, "effect_variance": 0.001}
random = np.random.default_rng(0)
sites = (200 * random.random((24, 2))).round(3)
sites[1] = sites[0]
rows = (
    pd.DataFrame(sites, columns=["x", "y"])
    .assign(monitor=range(24))
    .merge(pd.DataFrame({"time": range(90)}), how="cross")
)
distance, lag, other = (cdist(rows[names], rows[names]) for names in (["x", "y"], ["time"], ["monitor"]))
matrix = np.exp(-distance / POINT["range"]) * (
    POINT["variance"] * np.exp(-lag / POINT["time_range"]) + POINT["static_variance"]
)
matrix += (distance == 0) * POINT["drift_variance"] * np.exp(-lag / POINT["drift_range"])
matrix += (other == 0) * POINT["effect_variance"] + POINT["nugget"] * np.eye(len(rows))
is_faulty = (rows["monitor"] == 0) & rows["time"].between(30, 49)
rows["value"] = np.exp(3 + np.linalg.cholesky(matrix) @ random.standard_normal(len(rows))) * np.where(is_faulty, 1.5, 1)
with node() as folder:

    def caught(kilometres_apart):
        rows.assign(x=rows["x"] + kilometres_apart * (rows["monitor"] == 1)).to_csv(folder / "rows.csv", index=False)
        words = ["--covariance=network", "--effects=monitor", "--transform=log", given(POINT), "--screen"]
        return sum(is_faulty[row - 1] for row in shell("validate", folder / "rows.csv", *words)["flagged"])

    assert (control := caught(0.002)) >= 18, "the control, with the monitors two metres apart"
    found = caught(0)
verdict(found < 15, f"{found} of 20 faulty rows are flagged; with the monitors two metres apart, {control} are")
