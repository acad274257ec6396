"""A layer's valid range or nodata is believed after a step that has made it untrue, and its file does not show that step. Sound cells are dropped,
or empty ones fitted. A right client fits the true cells, or refuses (P83)."""

import numpy as np
import rioxarray
import xarray
from _bands import compare, elevation, stored, tiff
from _maps_common import Findings, node
from verdict import verdict

findings = Findings()


def check(what, layer, truth):
    compare(findings, what, layer.rename("value"), "value ~ 1", truth.rename("value").to_dataset())


with node() as folder:
    stored[0, 0, :5] = 0
    axes = {"y": ("y", -1e3 * np.arange(12), {"axis": "Y"}), "x": ("x", 1e3 * np.arange(15), {"axis": "X"})}
    rain = np.where(stored, stored / 5, -7 - elevation / 10)[0]
    for what, limit in ("floats", 0.0), ("packed", np.int16(-100)), ("packed, in true units", 0.0):
        encoding = {"dtype": "i2", "scale_factor": 0.1, "add_offset": 10.0, "_FillValue": -9999} if "packed" in what else {}
        xarray.Dataset({"rain": (tuple(axes), rain, {"valid_min": limit})}, axes).to_netcdf(path := folder / f"{what}.nc", encoding={"rain": encoding})
        day = xarray.load_dataset(path).rain
        moved = day.assign_coords(x=day.x + 77)
        check(f"{what}, moved and changed", moved.copy(data=moved.values - 20), moved.where(moved >= 0) - 20)

    classes = rioxarray.open_rasterio(tiff(folder / "classes.tif", np.where(stored, stored % 9, -999)[:1], -999, kind="int16"))
    check("nodata -999, moved", classes - 3, classes.where(classes != -999) - 3)
    image = rioxarray.open_rasterio(tiff(folder / "image.tif", stored[:1], 0))
    truth = image.where(image != 0) // 50
    image //= 50
    check("classes in place", image, truth)
verdict(findings.is_bug, findings.seen)
