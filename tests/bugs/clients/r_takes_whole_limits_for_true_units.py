"""xarray writes a valid range of Python's whole numbers in 64 bits, and ncdf4 reads those as doubles. R then takes a packed layer's limits for
true units, and drops sound cells in silence. A right client has the cells that Python has (P83)."""

import cholla
import numpy as np
import xarray
from _bands import stored
from _maps_common import Findings, advised, node, r
from verdict import verdict

axes = {"y": ("y", 55e5 - 1e3 * np.arange(12), {"axis": "Y"}), "x": ("x", 5e5 + 1e3 * np.arange(15), {"axis": "X"})}
findings, celsius = Findings(), stored[0] / 5 - 20
packed = {"dtype": "i2", "scale_factor": 0.01, "add_offset": -50.0, "_FillValue": -9999}
LIMITS = {
    "control, 16 bits": {"valid_range": np.int16([0, 10000])},
    "64 bits": {"valid_range": [0, 10000]},
    "a float beside another whole number": {"valid_max": 50.0, "raw_valid_max": 10000},
}
with node() as folder:
    for what, limits in LIMITS.items():
        xarray.Dataset({"v": (("y", "x"), celsius, limits)}, axes).to_netcdf(folder / "air.nc", encoding={"v": packed})
        by_terra, by_path = r(folder, """count <- function(it) nobs(cholla(v ~ 1, it, fixed = p))
            read <- function(it) advised(count(it), 'limits = "stored"', count(cholla_read("air.nc", limits = "stored")))
            capture.output(counts <- c(advised(count(terra::rast("air.nc")), "cholla_read", read(cholla_read("air.nc"))), read("air.nc"))); counts""")
        settled = lambda: cholla.Model(cholla.read(folder / "air.nc", limits="stored"))
        python = advised(lambda: cholla.Model(folder / "air.nc"), 'limits="stored"', settled).n
        findings.note({by_terra, by_path, python} != {celsius.size}, f"{what}: of {celsius.size} cells Python has {python}, R by terra {by_terra:.0f}, by path {by_path:.0f}")
verdict(findings.is_bug, findings.seen)
