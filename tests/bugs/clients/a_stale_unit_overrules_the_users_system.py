"""Axes in km that still say `m` overrule the user's `crs` in km: after xarray's `x / 1000`, and in any file of terra's that has no system.
And an attribute that names no system has the raster refused."""

import cholla
import geopandas
import numpy as np
import pandas as pd
import xarray
from _maps_common import PARAMETERS, UTM, Dense, Findings, accept_refusals, measured, node, r, sites, unless_refused
from verdict import verdict

accept_refusals("its axes state another unit")

KM, IN_KM, findings = "+proj=utm +zone=32 +ellps=GRS80 +units=km", PARAMETERS | {"range": 15}, Findings(is_sound=True)
x, y, new = 500e3 + np.arange(10) * 5e3, 5500e3 + np.arange(8) * 5e3, sites(3, 5)
table = measured(pd.DataFrame([(a, b) for b in y for a in x], columns=["x", "y"]))
points, table_km = geopandas.GeoDataFrame(geometry=geopandas.points_from_xy(new.x, new.y), crs=UTM), table.assign(x=table.x / 1e3, y=table.y / 1e3)
means = lambda data, at: unless_refused(lambda: cholla.Model(data, "value ~ 1", crs=KM).predict(IN_KM, at).mean)
with node() as folder:
    for name, about in {"control": {}, "units m": {"units": "m"}}.items():
        raster = xarray.DataArray(table.value.values.reshape(8, 10), {"y": ("y", y, about), "x": ("x", x, about)}, ("y", "x"), "value")
        raster = raster.assign_coords(x=raster.x / 1000, y=raster.y / 1000)
        findings.means(f"{name}, as data", means(raster, points), Dense(table).predict(new)[0])
        if about:
            findings.refusal(f"{name}, as new sites", means(table_km, raster))
        else:
            findings.means(f"{name}, as new sites", means(table_km, raster), Dense(table).predict(table)[0])
    in_km = raster.assign_coords({name: raster[name].assign_attrs(units="km") for name in "xy"})
    findings.refusal("km beside a crs in m", unless_refused(lambda: cholla.Model(in_km, crs=UTM)))
    for about in {"proj4": ""}, {"epsg": 0}, {"spatial_ref": "none"}, {"crs": "a remark"}:
        findings.means(f"{about}", means(in_km.to_dataset().assign_attrs(about), points), Dense(table).predict(new)[0])
    table_km.to_csv(folder / "km.csv", index=False)
    new.to_csv(folder / "new.csv", index=False)
    found = r(folder, f"""terra::writeCDF(terra::rast(read.csv("km.csv"), type = "xyz", crs = ""), "t.nc", varname = "value", prec = "double")
      predict(cholla(value ~ 1, "t.nc", fixed = replace(p, "range", 15), crs = "{KM}"), sf::st_as_sf(read.csv("new.csv"), coords = 1:2, crs = 25832))$mean""")
    findings.means("terra's file in R", found, Dense(table).predict(new)[0])
    findings.means("terra's file in Python", means(folder / "t.nc", points), Dense(table).predict(new)[0])
verdict(findings.is_bug, findings.seen)
