"""A grid a turn away gets a wrong scale of the longitude.

With `--scale lon` and data from 0 to 360, a grid from -100 to -80 had means 5.8 errors off. That broke P141, P23.

Cause: the grid was turned only if `lon` was in the mean.

A right program gives the same map for both spellings of the bounds.
"""

import json

import numpy as np
import pandas as pd
from _maps_common import node, shell
from scipy.spatial.distance import cdist
from verdict import verdict

random = np.random.default_rng(0)
table = pd.DataFrame({"lon": random.uniform(235, 290, 500), "lat": random.uniform(30, 48, 500)})
km = table.to_numpy() * [85, 111]
field = np.linalg.cholesky(np.exp(-cdist(km, km) / 300) + 0.1 * np.eye(500)) @ random.standard_normal(500)
table["value"] = 10 + np.exp(0.02 * (table["lon"] - table["lon"].mean())) * field


def difference(folder, *options):
    """Between the two maps: the most in a mean, in standard errors, and the least ratio of the standard errors."""
    (folder / "fit.json").write_text(json.dumps(shell("fit", folder / "data.csv", *options)))
    maps = [
        shell("predict", folder / "data.csv", "--fit", folder / "fit.json", "--grid", "5x5", f"--bounds={bounds},35,45")
        for bounds in ("260,280", "-100,-80")
    ]
    print([it.get("warnings") for it in maps])
    right, turned = (pd.DataFrame(it["prediction"]) for it in maps)
    return (abs(turned["mean"] - right["mean"]) / right["variance"] ** 0.5).max(), (
        turned["variance"] / right["variance"]
    ).min() ** 0.5


with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    control = difference(folder, "--scale", "lon", "--covariates", "lon")
    off, ratio = difference(folder, "--scale", "lon")
assert control[0] < 1e-2 and abs(control[1] - 1) < 1e-2, control
verdict(
    off > 1e-2 or abs(ratio - 1) > 1e-2,
    f"a turn away, means are {off:.1f} standard errors off, and standard errors {ratio:.2f} of the right ones",
)
