"""Coordinates whose names give no hint that the northing is first, as `Hoch, Rechts` and a surveyor's `X, Y`, meet a raster's axes by place.
The map is mirrored, in silence. A right client predicts rightly, or asks for their roles (P84).
A column called `north` that holds the x is believed, unless the roles say otherwise."""

import cholla
import numpy as np
import xarray
from _maps_common import PARAMETERS, Dense, Findings, advised, node, survey
from verdict import verdict

findings, data = Findings(), survey(100)
raster = xarray.Dataset(coords={"y": 5500e3 + np.arange(35e3, 0, -10e3), "x": 500e3 + np.arange(5e3, 50e3, 10e3)})
right = Dense(data).predict(raster.to_dataframe(["y", "x"]).reset_index())[0]
with node():
    for north, east in ("Hoch", "Rechts"), ("X", "Y"), ("east", "north"):
        table = data.rename(columns={"x": east, "y": north})
        means = lambda names: cholla.Model(table, coordinates=names, crs="EPSG:31467").predict(PARAMETERS, raster).mean
        declared = lambda: means({"north": north, "east": east})
        findings.means(f"{north}, {east}", declared() if north == "east" else advised(lambda: means([north, east]), "'east': ...", declared), right)
verdict(findings.is_bug, findings.seen)
