"""Empty cells that arithmetic has moved from a nodata of 0 are fitted. Sound cells are dropped after a change in place that the layer's file cannot show.
A right client gives the masked raster's answer, or refuses (P83)."""

import numpy as np
import rioxarray
import xarray
from _bands import compare, elevation, stored, tiff
from _maps_common import Findings, node
from verdict import verdict

findings = Findings()
with node() as folder:
    stored[:, 0, :5] = 0
    image = rioxarray.open_rasterio(tiff(folder / "image.tif", stored, 0), band_as_variable=True)
    compare(findings, "a. moved from 0", image - 273.15, "band_1 ~ 1", image.where(image != 0).astype(float) - 273.15)
    classes = image.assign(band_1=image.band_1.copy(data=(elevation % 3).astype("u2")))
    compare(findings, "b. a copy with other numbers", classes, "band_1 ~ 1", classes)
    for day in 0, 1:
        axes = {"time": [day], "y": 1e3 * np.arange(12), "x": 1e3 * np.arange(15)}
        xarray.Dataset({"wind": (tuple(axes), stored[[day]] / 5, {"valid_range": [0, 75.0]})}, axes).to_netcdf(folder / f"{day}.nc")
    joined = xarray.concat([xarray.load_dataset(folder / f"{day}.nc") for day in (0, 1)], "time")
    joined["wind"] *= 3.6
    compare(findings, "c. joined, and changed in place", joined.sel(time=1), "wind ~ 1", joined.sel(time=1))
verdict(findings.is_bug, findings.seen)
