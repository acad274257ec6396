"""A model in degrees takes the x and y of a raster with no system for longitude and latitude, though they are km, or the raster has its own `lon` and `lat`."""

import cholla
import geopandas
import numpy as np
import pandas as pd
import pyproj
import xarray
from _maps_common import PARAMETERS, UTM, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict

accept_refusals("its axes state another unit", "by its longitudes and latitudes")

IN_KM, findings, degrees = PARAMETERS | {"range": 15}, Findings(is_sound=False), pyproj.Transformer.from_crs(UTM, 4326, always_xy=True).transform
table = survey(150)
lon, lat = degrees(table.x, table.y)
table = pd.DataFrame({"lon": lon, "lat": lat, "value": table.value})
# As ocean and weather models write it: x and y count the cells, and each cell has its longitude and latitude.
lons, lats = degrees(*np.meshgrid(500e3 + np.arange(10) * 5e3, 5535e3 - np.arange(8) * 5e3))
axes = {"x": np.arange(10.0), "y": np.arange(8.0)[::-1]}
places = {"lon": (("y", "x"), lons, {"units": "degrees_east"}), "lat": (("y", "x"), lats, {"units": "degrees_north"})}
counted = xarray.Dataset({"mask": (("y", "x"), np.ones((8, 10)))}, axes | places)
in_km = counted.drop_vars(["lon", "lat"]).assign_coords({name: (name, 5 * it, {"units": "km"}) for name, it in axes.items()})
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    geopandas.GeoDataFrame(table[["value"]], geometry=geopandas.points_from_xy(lon, lat), crs=4326).to_file(folder / "data.gpkg")
    counted.to_netcdf(folder / "counted.nc")
    in_km.to_netcdf(folder / "km.nc")
    right = cholla.Model(table).predict(IN_KM, pd.DataFrame({"lon": lons.ravel(), "lat": lats.ravel()})).mean
    for what, data, new in ("control, table", "data.csv", "counted.nc"), ("a. points", "data.gpkg", "counted.nc"), ("b. axes in km", "data.csv", "km.nc"):
        in_python = unless_refused(lambda: cholla.Model(folder / data).predict(IN_KM, folder / new).mean)
        in_r = r(folder, f'map <- predict(cholla(value ~ 1, "{data}", fixed = replace(p, "range", 15)), "{new}"); terra::values(map$mean)')
        for door, found in ("Python", in_python), ("R", in_r):
            findings.means(f"{what}, {door}", found, right)
    findings.note(cholla.Model(table).predict(IN_KM, counted).crs is not None, "the counted axes get no system")
    flat = survey(150)
    flat.to_csv(folder / "flat.csv", index=False)
    counted.assign_coords(x=500e3 + 5e3 * counted.x, y=5500e3 + 5e3 * counted.y).to_netcdf(folder / "placed.nc")
    right = cholla.Model(flat).predict(PARAMETERS, folder / "placed.nc").mean
    for new in "placed.nc", "counted.nc":
        in_python = unless_refused(lambda: cholla.Model(flat, crs=UTM).predict(PARAMETERS, folder / new).mean)
        in_r = r(folder, f'map <- predict(cholla(value ~ 1, "flat.csv", crs = "{UTM}", fixed = p), "{new}"); terra::values(map$mean)')
        for door, found in ("Python", in_python), ("R", in_r):
            findings.note(new == "placed.nc" and found is None, f"c. a projected model, {new}, {door}")
            findings.means("its means", found, right)
verdict(findings.is_bug, findings.seen)
