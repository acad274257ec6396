"""An image of two bands."""

import warnings

import numpy as np
import rasterio
from _maps_common import UTM

warnings.simplefilter("ignore")
stored = np.random.default_rng(0).integers(1, 250, (2, 12, 15))


def tiff(path, cells, nodata, scale=1, kind="uint16"):
    with rasterio.open(path, "w", "GTiff", 15, 12, len(cells), UTM, rasterio.Affine(1000, 0, 5e5, 0, -1000, 55e5), kind, nodata) as image:
        image.write(cells.astype(kind))
        image.scales = [scale] * len(cells)
    return path
