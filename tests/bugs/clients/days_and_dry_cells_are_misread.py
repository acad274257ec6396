"""NetCDF files given by their paths: empty cells of a layer in `days` are fitted as -9e18, and packed cells of 0 are dropped as invalid."""

import cholla
import netCDF4
import numpy as np
from _maps_common import Findings, node, r, unless_refused
from verdict import verdict

findings, f4, cells = Findings(), np.float32, np.arange(1, 81).reshape(8, 10)
gaps, dry = np.where(cells <= 10, -99, cells), np.where(cells <= 10, 0, cells) - 32765
RAIN = {"scale_factor": f4(0.001), "add_offset": f4(32.765)}
CASES = {
    "control, units 1": (gaps, {"units": "1"}, 70),
    "a. units days": (gaps, {"units": "days"}, 70),
    "control, no range": (dry, RAIN, 80),
    "b. valid from 0": (dry, RAIN | {"valid_range": np.array([0, 100], "f4")}, 80),
}
with node() as folder:
    for what, (stored, about, right) in CASES.items():
        with netCDF4.Dataset(folder / "t.nc", "w") as file:
            for name, size in ("y", 8), ("x", 10):
                file.createDimension(name, size)
                file.createVariable(name, "f8", (name,))[:] = 5e3 * np.arange(size)
            layer = file.createVariable("value", "i2", ("y", "x"), fill_value=-99)
            layer[:] = stored
            layer.setncatts(about)
        counts = unless_refused(lambda: cholla.Model(folder / "t.nc").n), r(folder, 'nobs(cholla(value ~ 1, "t.nc", fixed = p))')
        findings.note(any(it is not None and it != right for it in counts), f"{what}: Python fits {counts[0]} cells and R {counts[1]}, right {right}")
verdict(findings.is_bug, findings.seen)
