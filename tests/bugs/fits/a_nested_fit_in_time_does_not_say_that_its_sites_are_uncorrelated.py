"""A fit must warn of a field in which even the closest sites are uncorrelated, whether or not its range is on a
bound."""

import numpy as np
import pandas as pd
from _fits_dense import fitter
from verdict import verdict


def series(seed):
    rng = np.random.default_rng(seed)
    stations = np.mgrid[1:5, 1:5].reshape(2, -1).T + rng.uniform(-0.05, 0.05, (16, 2))
    station, day = np.mgrid[:16, :12].reshape(2, -1)
    own = np.linalg.cholesky(np.exp(-abs(np.subtract.outer(range(12), range(12))) / 3)) @ rng.normal(size=(13, 16))[1:]
    return pd.DataFrame(stations[station], columns=["x", "y"]).assign(
        time=day, value=own.T.ravel() + 0.1 * rng.normal(size=len(day))
    )


def warns(fit):
    return any("range" in it or "uncorrelated" in it for it in fit.get("warnings", []))


silent = []
with fitter() as program:
    for table in map(series, (2, 4, 7)):
        assert warns(program.fit(table, covariance="spacetime", fixed={"smoothness": 0.5}))
        fit = program.fit(table, covariance="nested,spacetime", fixed={"smoothness": 0.5, "smoothness2": 0.5})
        _, reach = max((fit["parameters"][f"variance{k}"], fit["parameters"][f"range{k}"]) for k in ("", "2"))
        silent += [f"{reach:.2g}"] * (reach < 0.02 and not warns(fit))

verdict(bool(silent), f"ranges of the main field with no warning, for stations 1 apart: {silent}")
