"""R loses the datum of a NetCDF file whose axes are in km, so its cells are projected 100 m or more from where they are."""

import cholla
import numpy as np
import pandas as pd
import pyproj
import xarray
from _maps_common import Findings, node, r
from verdict import verdict

findings, rng, SHORT = Findings(is_sound=True), np.random.default_rng(0), {"variance": 1, "range": 1.5, "smoothness": 1.5, "nugget": 0.01}
table = pd.DataFrame({"lon": -1.5 + 0.08 * rng.random(150), "lat": 53 + 0.05 * rng.random(150)}).eval("value = sin(100 * lon) + cos(150 * lat)")
x, y = 434e3 + 700 * np.arange(6), 349e3 - 700 * np.arange(5)
lon, lat = pyproj.Transformer.from_crs(27700, 4326, always_xy=True).transform(*np.meshgrid(x, y))
with node() as folder:
    table.to_csv(folder / "d.csv", index=False)
    model = cholla.Model(table)
    right = model.predict(SHORT, pd.DataFrame({"lon": lon.ravel(), "lat": lat.ravel()})).mean
    for unit, size in ("m", 1), ("km", 1000):
        layers = {"mask": (("y", "x"), np.ones((5, 6)), {"grid_mapping": "crs"}), "crs": ((), 0, {"crs_wkt": pyproj.CRS(27700).to_wkt()})}
        xarray.Dataset(layers, {"x": ("x", x / size, {"units": unit}), "y": ("y", y / size, {"units": unit})}).to_netcdf(folder / f"{unit}.nc")
        findings.means(f"{unit}, Python", model.predict(SHORT, folder / f"{unit}.nc").mean, right)
        code = f'map <- predict(cholla(value ~ 1, "d.csv", fixed = replace(p, "range", 1.5)), "{unit}.nc"); terra::values(map$mean)'
        findings.means(f"{unit}, R", r(folder, code), right)
verdict(findings.is_bug, findings.seen)
