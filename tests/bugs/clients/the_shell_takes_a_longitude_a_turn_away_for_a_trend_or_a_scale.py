"""The shell takes a longitude a turn away for a trend or a scale.

New sites at 345 for -15 had means off by 38 under a trend, and by 1,280 under a scale. That broke P97, P23.

Cause: only a grid was turned, and only for a covariate that is called `lon`.

A right program gives the same map for both spellings of a site.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import Findings, node
from cluster import as_flags
from cluster import cholla as run
from verdict import verdict

draw = np.random.default_rng(1)
table = pd.DataFrame({"lon": draw.uniform(-20, -5, 150), "lat": draw.uniform(40, 55, 150)})
table["value"] = 6 + 0.1 * table.lon + np.sin(table.lon / 2) * np.cos(table.lat / 2) + 0.3 * draw.standard_normal(150)
cells = pd.DataFrame({"lon": [-18.0, -7, -18, -7], "lat": [42.0, 42, 53, 53]})
PARAMETERS = {"variance": 1, "range": 300, "smoothness": 0.5, "nugget": 0.1}

findings = Findings()
with node() as folder:
    for name, rows in {"data": table, "cells": cells, "turned": cells.assign(lon=cells.lon + 360)}.items():
        rows.to_csv(folder / f"{name}.csv", index=False)

    def means(*flags):
        done = run("predict", folder / "data.csv", *as_flags(PARAMETERS), *flags, "--out", folder / "map.csv")
        assert done.returncode == 0, done.stderr
        return pd.read_csv(folder / "map.csv")["mean"].to_numpy()

    for flags, options, further in [
        (["--covariates=lon"], {"covariates": ["lon"]}, {}),
        (["--scale=lon", "--with=scale_lon=0.02"], {"scale": ["lon"]}, {"scale_lon": 0.02}),
    ]:
        model = cholla.Model(folder / "data.csv", **options)
        right = model.predict(
            dict(zip(model.covariance.names, (PARAMETERS | further).values(), strict=True)), folder / "turned.csv"
        ).mean
        for where in ["--at", folder / "cells.csv"], ["--grid=2x2", "--bounds=-18,-7,42,53"]:
            assert np.abs(means(*flags, *where) - right).max() < 1e-6, "the control"
        findings.means(f"{flags[0]} --at", means(*flags, "--at", folder / "turned.csv"), right)
        findings.means(f"{flags[0]} --grid", means(*flags, "--grid=2x2", "--bounds=342,353,42,53"), right)
verdict(findings.is_bug, findings.seen)
