"""Python decodes a raster by attributes that xarray has carried through, or dropped in, the user's own steps. A layer that the user
has scaled is scaled again, and after `.where()` the cells outside the valid range are fitted as data. That breaks P83 and docs/data.md.
Nothing tells those steps from others that leave the attributes true, so a right client refuses.
"""

import warnings

import cholla
import numpy as np
import pandas as pd
import rasterio
import rioxarray
import xarray
from _maps_common import PARAMETERS, UTM, Dense, Findings, node, unless_refused
from verdict import verdict

warnings.simplefilter("ignore")
stored, findings = 14000 + np.random.default_rng(0).integers(0, 60, (12, 15)), Findings(is_sound=True)
stored[0, 0] = 0


def loglik(layer):
    return unless_refused(lambda: cholla.Model(layer).loglik(PARAMETERS))


with node() as folder:
    grid = rasterio.Affine(1000, 0, 5e5, 0, -1000, 55e5)
    with rasterio.open(folder / "t.tif", "w", "GTiff", 15, 12, 1, UTM, grid, "uint16", 0) as file:
        file.write(stored.astype("uint16"), 1)
        file.scales = [0.02]
    raw = rioxarray.open_rasterio(folder / "t.tif", masked=True)
    celsius = raw * raw.scale_factor - 273.15
    findings.refusal("a. scaled by hand", loglik(celsius))
    right = loglik((raw.astype(float) * 0.02).drop_attrs(deep=False))
    findings.loglik("a. as it was opened", loglik(raw), right)
    # It looks just like a layer that was scaled and rounded.
    findings.refusal("a. masked, and still packed", loglik(raw.where(raw > 0)))
    try:
        cholla.Model(raw.where(raw > 0))
    except cholla.InvalidInput as refusal:
        findings.note("`.astype(float) * scale_factor + add_offset`" not in str(refusal), "a. the advice")
    advised = (raw.where(raw > 0).astype(float) * raw.scale_factor + raw.add_offset).drop_attrs(deep=False)
    rows, columns = np.nonzero(stored)
    table = pd.DataFrame({"x": 500.5e3 + 1e3 * columns, "y": 5499.5e3 - 1e3 * rows, "value": 0.02 * stored[rows, columns]})
    findings.loglik("a. masked, as the refusal advises", loglik(advised), Dense(table).loglik)

    axes = {"y": 1e3 * np.arange(12), "x": 1e3 * np.arange(15)}
    xarray.Dataset({"t": (("y", "x"), 0.02 * stored, {"valid_range": [150.0, 350.0]})}, axes).to_netcdf(folder / "t.nc")
    layer = xarray.load_dataset(folder / "t.nc").t
    right = loglik(layer.where((layer.x < 10e3) & (layer > 0)))
    findings.loglik("b. control, isel", loglik(layer.isel(x=slice(10))), right)
    findings.refusal("b. where", loglik(layer.where(layer.x < 10e3)))
verdict(findings.is_bug, findings.seen)
