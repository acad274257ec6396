"""Coordinates whose names give no hint that the northing is first, as `Hoch, Rechts` and a surveyor's `X, Y`, meet a raster's axes by place.
The map is mirrored, in silence. So it is if a column called `north` holds the x. A right client predicts rightly, or refuses (P84)."""

import cholla
import numpy as np
import xarray
from _maps_common import PARAMETERS, Dense, Findings, node, survey, unless_refused
from verdict import verdict

findings, data = Findings(), survey(100)
raster = xarray.Dataset(coords={"y": 5500e3 + np.arange(35e3, 0, -10e3), "x": 500e3 + np.arange(5e3, 50e3, 10e3)})
right = Dense(data).predict(raster.to_dataframe(["y", "x"]).reset_index())[0]
with node():
    for north, east in ("Hoch", "Rechts"), ("X", "Y"), ("east", "north"):
        model = cholla.Model(data.rename(columns={"x": east, "y": north}), coordinates=[north, east], crs="EPSG:31467")
        findings.means(f"{north}, {east}", unless_refused(lambda: model.predict(PARAMETERS, raster).mean), right)
verdict(findings.is_bug, findings.seen)
