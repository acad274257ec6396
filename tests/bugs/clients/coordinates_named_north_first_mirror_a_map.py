"""A model whose coordinates are named `y, x` or `northing, easting` takes a new raster's x, or a point's, for its northing. The map is mirrored
in the diagonal, in silence. So is the map of a table that it saves. A right client goes by the names, and refuses where they leave a doubt (P83, P84)."""

import cholla
import geopandas
import numpy as np
import rioxarray
import xarray
from _maps_common import FLAGS, PARAMETERS, UTM, Dense, Findings, node, r, shell, survey, unless_refused
from verdict import verdict

findings, data = Findings(is_sound=True), survey(100)
raster = xarray.Dataset(coords={"y": 5500e3 + np.arange(35e3, 0, -10e3), "x": 500e3 + np.arange(5e3, 50e3, 10e3)})
cells = raster.to_dataframe(["y", "x"]).reset_index()
right = Dense(data).predict(cells)[0]
points = geopandas.GeoDataFrame(geometry=geopandas.points_from_xy(cells.x, cells.y))
solid, level = data.assign(z=1e3 * np.arange(100) % 7e3), cells.assign(z=2e3)
right_solid = Dense(solid).predict(level)[0]


def as_points(table, crs=None):
    return geopandas.GeoDataFrame(table, geometry=geopandas.points_from_xy(table.x, table.y), crs=crs)


with node() as folder:
    for y, x, crs in ("y", "x", None), ("y", "x", UTM), ("northing", "easting", None), ("UTM_N", "UTM_E", UTM):
        what, names = f"{y}, {x} in {crs}", {"x": x, "y": y}
        model = cholla.Model(data.rename(columns=names), coordinates=[y, x], crs=crs)
        for new in raster, points.set_crs(UTM).to_crs(4326) if crs else points:
            findings.means(f"{what}, a {type(new).__name__}", model.predict(PARAMETERS, new).mean, right)
        table = model.predict(PARAMETERS, cells.rename(columns=names))
        table.save(folder / "map.tif")
        with rioxarray.open_rasterio(folder / "map.tif") as image:
            findings.means(f"{what}, saved", image[0].sel(x=raster.x, y=raster.y, method="nearest").values.ravel(), right)
        findings.means(f"{what}, the x of its points", table.to_geopandas().geometry.x, cells.x)
    model = cholla.Model.from_arrays(data[["y", "x"]].set_axis(["north", "east"], axis=1), data.value)
    findings.means("from_arrays", model.predict(PARAMETERS, raster).mean, right)
    model = cholla.Model(as_points(data, UTM), coordinates=["y", "x"])
    findings.means("columns that repeat a geometry", unless_refused(lambda: model.predict(PARAMETERS, raster).mean), right)
    found = cholla.Model(solid, coordinates=["z", "y", "x"]).predict(PARAMETERS, geopandas.GeoSeries.from_xy(level.x, level.y, level.z))
    findings.means("z, y, x", found.mean, right_solid)
    findings.means("z, y, x, its points", found.to_geopandas().get_coordinates(include_z=True), level[["x", "y", "z"]].values)

    surveyed = cholla.Model(data, coordinates=["y", "x"], crs="EPSG:31467")
    findings.refusal("a system whose y is east", unless_refused(lambda: surveyed.predict(PARAMETERS, raster)))
    findings.means("a table in that system", surveyed.predict(PARAMETERS, cells).mean, right)
    misnamed = as_points(data).rename(columns={"x": "y", "y": "x"})
    findings.refusal("a y that is the geometry's x", unless_refused(lambda: cholla.Model(misnamed, coordinates=["y", "x"])))
    findings.refusal("degrees", unless_refused(lambda: cholla.Model(data / 1e5, coordinates=["y", "x"], geographic=True)))

    solid.to_csv(folder / "data.csv", index=False)
    cells.to_csv(folder / "cells.csv", index=False)
    printed = shell("predict", folder / "data.csv", "--coordinates", "y,x", "--at", folder / "cells.csv", *FLAGS)
    findings.means("the command line", printed.get("prediction", printed)["mean"], right)

    code = f"""data <- transform(read.csv("data.csv"), easting = x, northing = y); cells <- transform(read.csv("cells.csv"), easting = x, northing = y)
        fit <- function(coords, crs = NULL, rows = data) cholla(value ~ 1, rows, coords = coords, crs = crs, fixed = p)
        raster <- terra::rast(terra::ext(5e5, 55e4, 55e5, 554e4), nrows = 4, ncols = 5, crs = "")
        points <- sf::st_as_sf(cbind(cells[1:2], z = 2e3), coords = c("x", "y", "z"), crs = "{UTM}")
        maps <- function(it) c(predict(it, raster)$mean[], cholla_raster(predict(it, cells))$mean[], predict(it, points)$mean)
        is_refused <- function(call) tryCatch(is.null(call), cholla_invalid_input = function(...) TRUE)
        c(maps(fit(~ y + x)), maps(fit(~ y + x, "{UTM}")), maps(fit(~ northing + easting)), maps(fit(~ northing + easting, "{UTM}")),
          predict(fit(~ z + y + x), points)$mean, is_refused(predict(fit(~ y + x, "EPSG:31467"), raster)),
          is_refused(fit(~ y + x, "EPSG:4326", data / 1e5)), is_refused(fit(~ y + x, NULL, sf::st_as_sf(data, coords = c("y", "x"), remove = FALSE))))"""
    findings.means("R", r(folder, code), np.r_[np.tile(right, 12), right_solid, 1, 1, 1])
verdict(findings.is_bug, findings.seen)
