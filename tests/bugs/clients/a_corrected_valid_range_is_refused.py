"""A layer is turned from kelvin to Celsius in place, and its valid range is corrected with it. Python holds it to its file's range, and refuses it.
A right client fits it."""

import numpy as np
import xarray
from _bands import compare, stored
from _maps_common import Findings, node
from verdict import verdict

axes = {"y": 55e5 - 1e3 * np.arange(12), "x": 5e5 + 1e3 * np.arange(15)}
findings = Findings(is_sound=True)
with node() as folder:
    xarray.Dataset({"air": (("y", "x"), 260 + stored[0] / 5, {"valid_range": [200.0, 350.0]})}, axes).to_netcdf(path := folder / "air.nc")
    raster = xarray.load_dataset(path)
    compare(findings, "control, in kelvin", raster, "air ~ 1", raster)
    raster["air"] -= 273.15
    raster.air.attrs["valid_range"] = raster.air.valid_range - 273.15
    compare(findings, "in Celsius, with its range", raster, "air ~ 1", raster)
verdict(findings.is_bug, findings.seen)
