"""A model whose coordinates are named `y, x` or `northing, easting` takes a new raster's x, or a point's, for its northing. The map is mirrored
in the diagonal, in silence. So is the map of a table that it saves. A right client asks for their roles, and then goes by those (P83, P84).
A surveyor's `Y, X` has the easting first, and a first fix mirrored that. Such names are refused where the order matters, and only there."""

import cholla
import geopandas
import numpy as np
import rioxarray
import xarray
from _maps_common import (
    FLAGS,
    PARAMETERS,
    UTM,
    Dense,
    Findings,
    accept_refusals,
    node,
    r,
    shell,
    survey,
    unless_refused,
)
from verdict import verdict

accept_refusals("have the east first", "are named otherwise", "take the longitude first")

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
    for y, x, crs in ("northing", "easting", None), ("UTM_N", "UTM_E", UTM):
        what, names = f"{y}, {x} in {crs}", {"x": x, "y": y}
        findings.refusal(what, unless_refused(lambda: cholla.Model(data.rename(columns=names), coordinates=[y, x], crs=crs).predict(PARAMETERS, raster)))
        model = cholla.Model(data.rename(columns=names), coordinates={"north": y, "east": x}, crs=crs)
        model.fit(fixed=PARAMETERS).save(folder / "fit")
        findings.means(f"{what}, loaded", cholla.load(folder / "fit").predict(raster).mean, right)
        for new in raster, points.set_crs(UTM).to_crs(4326) if crs else points:
            findings.means(f"{what}, a {type(new).__name__}", model.predict(PARAMETERS, new).mean, right)
        table = model.predict(PARAMETERS, cells.rename(columns=names))
        table.save(folder / "map.tif")
        with rioxarray.open_rasterio(folder / "map.tif") as image:
            findings.means(f"{what}, saved", image[0].sel(x=raster.x, y=raster.y, method="nearest").values.ravel(), right)
        findings.means(f"{what}, the x of its points", table.to_geopandas().geometry.x, cells.x)
    for y, x in ("north", "east"), ("Hoch", "Rechts"):
        arrays = data[["y", "x"]].set_axis([y, x], axis=1), data.value
        findings.refusal("from_arrays", unless_refused(lambda: cholla.Model.from_arrays(*arrays).predict(PARAMETERS, raster)))
        findings.means("with roles", cholla.Model.from_arrays(*arrays, coordinates={"east": x, "north": y}).predict(PARAMETERS, raster).mean, right)
    model = cholla.Model.from_arrays(data[["y", "x"]].set_axis(["north", "east"], axis=1), data.value, coordinates=["x", "y"])
    findings.means("from_arrays, by the names that it gives", model.predict(PARAMETERS, cells[["y", "x"]].values).mean, right)
    repeating = as_points(data.assign(north=data.y, east=data.x), UTM)
    findings.refusal("north, east beside a geometry", unless_refused(lambda: cholla.Model(repeating, coordinates=["north", "east"]).predict(PARAMETERS, raster)))
    model = cholla.Model(repeating, coordinates={"north": "north", "east": "east"})
    findings.means("columns that repeat a geometry", model.predict(PARAMETERS, raster).mean, right)
    model = cholla.Model(solid.rename(columns={"x": "east", "y": "north"}), coordinates={"up": "z", "north": "north", "east": "east"})
    found = model.predict(PARAMETERS, geopandas.GeoSeries.from_xy(level.x, level.y, level.z))
    findings.means("z, north, east", found.mean, right_solid)
    findings.means("z, north, east, its points", found.to_geopandas().get_coordinates(include_z=True), level[["x", "y", "z"]].values)

    found = unless_refused(lambda: cholla.Model(solid, coordinates=["z", "y", "x"]).predict(PARAMETERS, geopandas.GeoSeries.from_xy(level.x, level.y, level.z)))
    findings.refusal("z, y, x", found)

    labels = xarray.DataArray(np.arange(20).reshape(4, 5) % 3, raster.coords, ("y", "x"))
    for pair in ["y", "x"], ["Y", "X"], ["N_UTM", "E_UTM"], ["N_m", "E_m"], ["Northing", "East"], ["coordN", "coordE"]:
        names = dict(zip("xy", pair, strict=True))
        own, new = data.rename(columns=names), cells.rename(columns=names)
        for rows, crs in (own, None), (own, "EPSG:31467"), (geopandas.GeoDataFrame(own, geometry=as_points(data, UTM).geometry), None):
            model = cholla.Model(rows, coordinates=pair, crs=crs)
            table = model.predict(PARAMETERS, new, draws=2)
            findings.means(f"{pair}, a table", table.mean, right)
            calls = (lambda: model.predict(PARAMETERS, raster), lambda: model.predict(PARAMETERS, points), table.to_xarray, table.to_geopandas)
            # Columns that hold a geometry's own x and y have their roles from it.
            findings.note(any((unless_refused(it) is None) != (rows is own) for it in calls), f"{pair} against a geometry")
            declared = cholla.Model(rows, coordinates=dict(zip(("east", "north"), pair, strict=True)), crs=crs) if rows is own else model
            findings.means(f"{pair}, with roles", declared.predict(PARAMETERS, raster).mean, right)
            if rows is own and pair != ["y", "x"]:
                findings.refusal(f"{pair}, a raster of labels", unless_refused(lambda: table.regions(labels)))
    table = cholla.Model(data, coordinates=["y", "x"]).predict(PARAMETERS, cells, draws=2)
    findings.means("labels whose axes have the same names", table.regions(labels)["mean"], table.regions(labels.values.ravel())["mean"])
    found = cholla.Model(as_points(data, UTM), coordinates=["y", "x"]).predict(PARAMETERS, as_points(cells, UTM))
    findings.means("points that have the columns", found.mean, right)
    findings.means("their map", found.to_geopandas().geometry.x, cells.x)
    misnamed = as_points(data).rename(columns={"x": "north", "y": "east"})
    findings.refusal("a north that is the geometry's x", unless_refused(lambda: cholla.Model(misnamed, coordinates=["north", "east"])))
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
        doubted <- function(pair, is_points = FALSE) {{
          rows <- setNames(data[c("x", "y", "value")], c(pair, "value"))
          it <- fit(reformulate(pair), NULL, if (is_points) sf::st_as_sf(rows, coords = pair, remove = FALSE, crs = "{UTM}") else rows)
          table <- predict(it, setNames(cells[c("x", "y")], pair))
          c(table$mean, is_refused(predict(it, raster)), is_refused(predict(it, points)), is_refused(cholla_raster(table)))
        }}
        roles <- c(north = "northing", east = "easting")
        c(maps(fit(roles)), maps(fit(roles, "{UTM}")), predict(fit(c(up = "z", roles)), points)$mean,
          is_refused(predict(fit(~ z + y + x), points)),
          is_refused(fit(~ northing + easting, NULL, sf::st_as_sf(data, coords = c("northing", "easting"), remove = FALSE))),
          is_refused(fit(~ y + x, "EPSG:4326", data / 1e5)), doubted(c("Y", "X"), TRUE),
          sapply(list(c("northing", "easting"), c("Hoch", "Rechts"), c("X", "Y"), c("y", "x"), c("N_UTM", "E_UTM"), c("Northing", "East"), c("coordN", "coordE")), doubted))"""
    findings.means("R", r(folder, code), np.r_[np.tile(right, 6), right_solid, 1, 1, 1, right, 0, 0, 0, np.tile(np.r_[right, 1, 1, 1], 7)])
verdict(findings.is_bug, findings.seen)
