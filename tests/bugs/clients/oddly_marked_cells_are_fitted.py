"""Empty cells of a NetCDF file are fitted as values, if their mark is stored as a double, or the layer is `_Unsigned` or of 64 bits."""

import cholla
import netCDF4
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Findings, measured, node, r
from verdict import verdict

findings, x, y = Findings(), 500e3 + np.arange(10) * 5e3, 5535e3 - np.arange(8) * 5e3
cells = measured(pd.DataFrame([(a, b) for b in y for a in x], columns=["x", "y"])).value.values.reshape(8, 10)[:7]
packed, valid = np.round(cells * 1000), {"valid_range": np.array([0, 16382], "i2"), "scale_factor": 0.001}
# The type, the cells of seven rows, what the eighth has, and the attributes.
CASES = {
    "control, float mark": ("f4", cells, -999.9, {"missing_value": np.float32(-999.9)}),
    "control, valid range": ("i2", packed, 30000, valid),
    "control, unwritten": ("i4", packed, None, {}),
    "a. double mark -999.9": ("f4", cells, -999.9, {"missing_value": -999.9}),
    "a. double mark 1e20": ("f4", cells, 1e20, {"missing_value": 1e20}),
    "b. _Unsigned, valid range": ("i2", packed, 30000, valid | {"_Unsigned": "true"}),
    "c. unwritten, 64 bits": ("i8", packed, None, {}),
}
with node() as folder:
    for nth, (kind, rows, last, about) in enumerate(CASES.values()):
        with netCDF4.Dataset(folder / f"{nth}.nc", "w") as file:
            for name, axis in ("y", y), ("x", x):
                file.createDimension(name, len(axis))
                file.createVariable(name, "f8", (name,))[:] = axis
            layer = file.createVariable("value", kind, ("y", "x"))
            layer.set_auto_maskandscale(False)
            layer[:7] = rows
            if last:
                layer[7] = last
            layer.setncatts(about)
    in_r = r(folder, f'sapply(paste0(0:{len(CASES) - 1}, ".nc"), function(it) sum(!is.na(terra::values(cholla_read(it)))))')
    for nth, what in enumerate(CASES):
        counts = cholla.Model(folder / f"{nth}.nc").n, int(in_r[nth])
        findings.note(counts != (70, 70), f"{what}: Python fits {counts[0]} cells and R {counts[1]}, right 70")
verdict(findings.is_bug, findings.seen)
