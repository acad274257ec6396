"""A NetCDF layer whose unit was changed in place, as by `raster["wind"] *= 3.6`, is held to its old valid range. Its sound cells beyond that are dropped as missing.
No cell of the file is invalid. A right client fits them all, or refuses, as it does after `raster.wind * 3.6` (P83)."""

import numpy as np
import xarray
from _bands import compare, stored
from _maps_common import Findings, node
from verdict import verdict

findings = Findings()
axes = {"x": 1000.0 * np.arange(15), "y": 1000.0 * np.arange(12)}
packed = {"dtype": "int16", "scale_factor": 0.1, "_FillValue": -9999}
with node() as folder:
    for what, limits, encoding in ("floats", np.array([0, 75.0]), {}), ("packed", np.array([0, 750], "i2"), packed):
        path = folder / f"{what}.nc"
        xarray.Dataset({"wind": (("y", "x"), stored[0] / 5, {"valid_range": limits})}, axes).to_netcdf(path, encoding={"wind": encoding})
        raster = xarray.load_dataset(path)
        compare(findings, f"{what}, control, untouched", raster, "wind ~ 1", raster)
        compare(findings, f"{what}, control, wind * 3.6", raster * 3.6, "wind ~ 1", raster * 3.6)
        anomaly = raster.assign(wind=raster.wind.copy(data=raster.wind.values - 20))
        compare(findings, f"{what}, copy(data=wind - 20)", anomaly, "wind ~ 1", anomaly)
        raster["wind"] *= 3.6
        compare(findings, f"{what}, wind *= 3.6", raster, "wind ~ 1", raster)
verdict(findings.is_bug, findings.seen)
