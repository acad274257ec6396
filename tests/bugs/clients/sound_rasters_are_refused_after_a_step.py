"""Python refuses sound layers that have a valid range, or axes in km, after everyday steps."""

import cholla
import numpy as np
import pandas as pd
import rioxarray  # noqa: F401
import xarray
from _maps_common import PARAMETERS, UTM, Findings, node, unless_refused
from verdict import verdict

findings, cells = Findings(is_sound=True), (280 + np.random.default_rng(0).normal(size=(6, 8, 10))).astype("f4")
axes = {"time": pd.date_range("2020", periods=6), "y": 5535e3 - 5e3 * np.arange(8), "x": 500e3 + 5e3 * np.arange(10)}
with node() as folder:
    def saved(name):
        xarray.Dataset({"t": (("time", "y", "x"), cells, {"valid_range": np.array([150, 350], "f4")})}, axes).to_netcdf(folder / name)
        return xarray.load_dataset(folder / name).t

    def compare(what, layer, plain=None):
        right = cholla.Model(layer.drop_attrs(deep=False) if plain is None else plain).loglik(PARAMETERS)
        findings.loglik(what, unless_refused(lambda: cholla.Model(layer).loglik(PARAMETERS)), right)

    clean = saved("clean.nc")
    cells[2, 3, 4] = 999
    flawed = saved("flawed.nc")
    masked = flawed.where(flawed < 350)
    compare("control, a day in Celsius", clean[0] - 273.15)
    compare("a. a month in Celsius", clean.resample(time="ME").mean()[0] - 273.15)
    compare("a. reprojected, in Celsius", clean[0].rio.write_crs(UTM).rio.reproject(32632) - 273.15)
    compare("b. masked, then averaged", masked.mean("time"))
    compare("b. masked, then thinned", masked[2, ::2, ::2])
    compare("b. masked, then renamed", masked[2].rename(x="easting", y="northing"))
    compare("b. a clean day, by a slice", flawed.sel(time=slice("2020-01-01", "2020-01-01")).astype(float))
    compare("b. masked, then some days averaged in Celsius", masked[1:4].mean("time") - 273.15)
    compare("b. masked, then a rolling mean", masked.rolling(time=3, min_periods=1).mean()[3])
    compare("b. masked, then coarsened", masked[2].coarsen(x=2, y=2).mean())
    compare("b. clean days averaged", flawed[3:].mean("time"))
    compare("b. the logarithm of a clean day", np.log(flawed[0]))
    findings.refusal("control, some days averaged", unless_refused(lambda: cholla.Model(flawed[1:4].mean("time") / 1000)))
    unlinked = xarray.DataArray(cells[2], {name: axes[name] for name in "yx"}, attrs=flawed.attrs)
    findings.refusal("control, an invalid cell without a file", unless_refused(lambda: cholla.Model(unlinked - 1000)))
    for crs, x, y in (UTM, 790, 5820), ("EPSG:27700", 300, 300):
        at = {"y": y + 5.0 * np.arange(8), "x": x + 5.0 * np.arange(10)}
        km = xarray.DataArray(cells[0], {name: (name, it, {"units": "km"}) for name, it in at.items()}, ("y", "x")).rio.write_crs(crs)
        right = cholla.Model(km.assign_coords({name: 1e3 * it for name, it in at.items()})).loglik(PARAMETERS)
        findings.loglik(f"c. km in {crs}", unless_refused(lambda: cholla.Model(km).loglik(PARAMETERS | {"range": 15})), right)
verdict(findings.is_bug, findings.seen)
