"""Coordinates whose names give no hint that the northing is first, as `Hoch, Rechts` and a surveyor's `X, Y`, meet a raster's axes by place.
The map is mirrored, in silence. A right client predicts rightly, or asks for their roles (P84).
So it is if a column called `north` or `y` holds the x."""

import cholla
import numpy as np
import xarray
from _maps_common import PARAMETERS, Dense, Findings, advised, node, r, survey
from verdict import verdict

findings, data = Findings(), survey(100)
raster = xarray.Dataset(coords={"y": 5500e3 + np.arange(35e3, 0, -10e3), "x": 500e3 + np.arange(5e3, 50e3, 10e3)})
right = Dense(data).predict(raster.to_dataframe(["y", "x"]).reset_index())[0]
with node() as folder:
    for north, east in ("Hoch", "Rechts"), ("X", "Y"), ("east", "north"), ("x", "y"):
        table = data.rename(columns={"x": east, "y": north})
        means = lambda names: cholla.Model(table, coordinates=names, crs="EPSG:31467").predict(PARAMETERS, raster).mean
        declared = lambda: means({"north": north, "east": east})
        findings.means(f"{north}, {east}", advised(lambda: means([north, east]), "'east': ...", declared), right)
    table.to_csv(folder / "data.csv", index=False)
    findings.means("x, y in R", r(folder, """cells <- terra::rast(terra::ext(500e3, 550e3, 5500e3, 5540e3), nrows = 4, ncols = 5, crs = "EPSG:31467")
      means <- function(...) predict(cholla(value ~ 1, "data.csv", ..., crs = "EPSG:31467", fixed = p), cells)
      map <- advised(means(), "east = ", means(coords = c(east = "y", north = "x")))
      terra::values(map)[, 1]"""), right)
verdict(findings.is_bug, findings.seen)
