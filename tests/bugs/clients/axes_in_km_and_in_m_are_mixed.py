"""Axes in km and axes in m are taken for the same unit if the model has no `crs`, or if its `coordinates` are named."""

import cholla
import geopandas
import numpy as np
import pandas as pd
import xarray
from _maps_common import PARAMETERS, UTM, Dense, Findings, accept_refusals, measured, node, r, unless_refused
from verdict import verdict

accept_refusals("its axes state another unit")

IN_KM, findings = PARAMETERS | {"range": 15}, Findings(is_sound=False)
x, y = 500e3 + np.arange(10) * 5e3, 5535e3 - np.arange(8) * 5e3
table = measured(pd.DataFrame([(a, b) for b in y for a in x], columns=["x", "y"]))
right, points = Dense(table).predict(table)[0], geopandas.GeoDataFrame(geometry=geopandas.points_from_xy(table.x, table.y), crs=UTM)
with node() as folder:
    for unit, size in ("km", 1e3), ("m", 1):
        axes = {"x": ("x", x / size, {"units": unit}), "y": ("y", y / size, {"units": unit})}
        xarray.Dataset({"value": (("y", "x"), table.value.values.reshape(8, 10))}, axes).to_netcdf(folder / f"{unit}.nc")
    means = lambda new, **options: unless_refused(lambda: cholla.Model(folder / "km.nc", **options).predict(IN_KM, new).mean)
    in_r = lambda new: r(folder, f'map <- predict(cholla(value ~ 1, "km.nc", fixed = replace(p, "range", 15)), "{new}"); terra::values(map$mean)')
    findings.means("control, Python", means(folder / "km.nc"), right)
    findings.means("control, R", in_r("km.nc"), right)
    findings.refusal("control, km beside a crs in m", means(points, crs=UTM))
    findings.means("a. new cells in m, Python", means(folder / "m.nc"), right)
    findings.means("a. new cells in m, R", in_r("m.nc"), right)
    findings.means("a. new points in m", means(points), right)
    findings.means("b. km beside a crs in m, with coordinates named", means(points, crs=UTM, coordinates=["x", "y"]), right)
    cholla.Model(folder / "km.nc").fit(fixed=IN_KM).save(folder / "fit")
    findings.refusal("a. a saved fit", unless_refused(lambda: cholla.load(folder / "fit").predict(folder / "m.nc")))
verdict(findings.is_bug, findings.seen)
