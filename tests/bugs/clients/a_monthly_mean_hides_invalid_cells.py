"""A monthly mean, a rolling mean or an anomaly of a NetCDF layer is checked against one day of its file, so invalid cells of the other days are fitted."""

import cholla
import numpy as np
import pandas as pd
import xarray
from _maps_common import PARAMETERS, Findings, node, unless_refused
from verdict import verdict

findings, cells = Findings(), 280 + np.random.default_rng(0).normal(size=(31, 8, 10))
cells[2:5, 3, 4] = 0
axes = {"time": pd.date_range("2020", periods=31), "y": 5e3 * np.arange(8), "x": 5e3 * np.arange(10)}
STEPS = {
    "control, mean": lambda it: it.mean("time"),
    "monthly mean": lambda it: it.resample(time="MS").mean().sel(time="2020-01-01"),
    "rolling mean": lambda it: it.rolling(time=7).mean()[8],
    "anomaly": lambda it: it[0] - it.mean("time"),
}
with node() as folder:
    raster = xarray.Dataset({"t": (("time", "y", "x"), cells, {"valid_range": np.array([15000, 32000], "i2")})}, axes)
    raster.to_netcdf(folder / "t.nc", encoding={"t": {"dtype": "i2", "scale_factor": 0.01, "_FillValue": -32767}})
    layer = xarray.load_dataset(folder / "t.nc").t
    for what, step in STEPS.items():
        right = cholla.Model(step(layer.where(layer > 150)).drop_attrs(deep=False)).loglik(PARAMETERS)
        findings.loglik(what, unless_refused(lambda: cholla.Model(step(layer)).loglik(PARAMETERS)), right)
verdict(findings.is_bug, findings.seen)
