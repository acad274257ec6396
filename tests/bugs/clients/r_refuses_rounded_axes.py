"""R refuses even NetCDF grids whose axes have four decimals, or were made in single precision."""

import numpy as np
import xarray
from _maps_common import Findings, node, r
from verdict import verdict

findings, f4 = Findings(is_sound=True), np.float32
AXES = {
    "control, 1/24 degree to 5 decimals": np.round(10 + (np.arange(40) + 0.5) / 24, 5),
    "a. 1/24 degree to 4 decimals": np.round(10 + (np.arange(40) + 0.5) / 24, 4),
    "a. 1/60 degree to 4 decimals": np.round(10 + (np.arange(40) + 0.5) / 60, 4),
    "b. a crop of a global 0.01 degree grid in floats": (f4(-179.995) + f4(0.01) * np.arange(36000, dtype="f4"))[18000:18100],
    "b. 0.1 degree, added up in floats": np.cumsum(np.r_[-10, [0.1] * 499].astype("f4"), dtype="f4"),
}
with node() as folder:
    for nth, lon in enumerate(AXES.values()):
        xarray.Dataset({"value": (("lat", "lon"), np.ones((3, len(lon))))}, {"lat": [45.0, 45.5, 46.0], "lon": lon}).to_netcdf(folder / f"{nth}.nc")
    found = r(folder, 'sapply(paste0(0:4, ".nc"), function(path) tryCatch(ncol(cholla_read(path)), cholla_invalid_input = function(error) 0))')
    for (what, lon), count in zip(AXES.items(), found, strict=True):
        findings.note(count != len(lon), f"{what}: {'read' if count else 'refused'}")
verdict(findings.is_bug, findings.seen)
