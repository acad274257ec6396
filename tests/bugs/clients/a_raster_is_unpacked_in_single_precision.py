"""Python unpacks a raster's 16-bit cells in single precision, so the same file is other data than in R, or than when it is opened as stored."""

import cholla
import numpy as np
import pandas as pd
import rasterio
import rioxarray
import xarray
from _maps_common import PARAMETERS, UTM, Dense, Findings, advised, measured, node, r
from verdict import verdict

findings, x, y = Findings(is_sound=True), 500e3 + np.arange(10) * 5e3, 5535e3 - np.arange(8) * 5e3
table = measured(pd.DataFrame([(a, b) for b in y for a in x], columns=["x", "y"]))
cells = np.round(table.value.values * 1000).astype("int16").reshape(8, 10)
right = Dense(table.assign(value=cells.ravel() * 0.001 + 273.15)).loglik
with node() as folder:
    place = rasterio.Affine(5e3, 0, x[0] - 2500, 0, -5e3, y[0] + 2500)
    with rasterio.open(folder / "t.tif", "w", "GTiff", 10, 8, 1, UTM, place, "int16", -9999) as file:
        file.write(cells, 1)
        file.set_band_description(1, "value")
        file.scales, file.offsets = [0.001], [273.15]
    findings.loglik("control, R", r(folder, 'logLik(cholla(value ~ 1, "t.tif", fixed = p))'), right)
    model = advised(lambda: cholla.Model(rioxarray.open_rasterio(folder / "t.tif")), "cholla.read", lambda: cholla.Model(cholla.read(folder / "t.tif")))
    findings.loglik("control, opened as stored", model.loglik(PARAMETERS), right)
    findings.loglik("by its path", cholla.Model(folder / "t.tif").loglik(PARAMETERS), right)
verdict(findings.is_bug, findings.seen)
