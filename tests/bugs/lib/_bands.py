"""An image of two bands, as `to_dataset("band")` gives it."""

import warnings

import cholla
import numpy as np
import rasterio
import rioxarray
from _maps_common import PARAMETERS, UTM, unless_refused

warnings.simplefilter("ignore")
stored = np.random.default_rng(0).integers(1, 250, (2, 12, 15))
elevation = 200.0 + np.arange(180).reshape(12, 15)


def tiff(path, cells, nodata, scale=1, kind="uint16"):
    with rasterio.open(path, "w", "GTiff", 15, 12, len(cells), UTM, rasterio.Affine(1000, 0, 5e5, 0, -1000, 55e5), kind, nodata) as image:
        image.write(cells.astype(kind))
        image.scales = [scale] * len(cells)
    return path


def opened(path):
    return rioxarray.open_rasterio(path).to_dataset("band").rename({1: "red", 2: "nir"})


def compare(findings, what, raster, formula, truth):
    right = cholla.Model(truth.to_dataframe().reset_index().dropna(), formula)
    model = unless_refused(lambda: cholla.Model(raster, formula))
    findings.loglik(f"{what} ({model and model.n} of {right.n} cells)", model and model.loglik(PARAMETERS), right.loglik(PARAMETERS))
