"""`cholla fit NEW --start fit.json` takes the saved fit's centre, even if the new sites are a continent away.

data.md lists what `--start` takes, and the centre is not among it. `follow_saved_fit` copies it with the columns
(crates/cholla/src/cli/fit.rs). So a fit in China that starts from one in Germany measures east and north in Germany. It
converges on another angle and another ratio. The output names the centre, but nothing warns.

A right program finds what it finds without a start. In the control the start is from the same region.
"""

import json

import numpy as np
import pandas as pd
from _maps_common import node, shell
from scipy.spatial.distance import cdist
from verdict import verdict


def region(lon, lat, seed):
    """A field that is stretched along the parallels."""
    draw = np.random.default_rng(seed)
    steps = draw.uniform(-3, 3, (300, 2))
    scaled = steps * [np.cos(np.radians(lat)) / 3, 1 / 0.4]
    values = np.linalg.cholesky(np.exp(-cdist(scaled, scaled)) + 0.01 * np.eye(300)) @ draw.standard_normal(300)
    return pd.DataFrame({"lon": lon + steps[:, 0], "lat": lat + steps[:, 1], "value": values})


with node() as folder:

    def fit(table, *flags):
        table.to_csv(folder / "data.csv", index=False)
        return shell("fit", folder / "data.csv", "--covariance=anisotropic", "--fix=smoothness=0.5", *flags)

    def started_at(lon, lat):
        (folder / "fit.json").write_text(json.dumps(fit(region(lon, lat, 1))))
        return fit(region(100, 30, 2), "--start", folder / "fit.json")["parameters"]

    right = fit(region(100, 30, 2))["parameters"]
    assert abs(started_at(100, 30)["ratio"] / right["ratio"] - 1) < 0.05, "the control"
    found = started_at(10, 50)

seen = "the angle is {:.0f} and the ratio {:.3f}".format
is_bug = abs(found["ratio"] / right["ratio"] - 1) > 0.05
verdict(is_bug, f"{seen(found['angle'], found['ratio'])}; without the start {seen(right['angle'], right['ratio'])}")
