"""A packed layer is saved with a valid range in true units, written as Python's whole numbers, such as [0, 100] for a humidity. Both clients take
it for stored units, and drop most cells as empty. A right client has every cell, or refuses (P83)."""

import cholla
import numpy as np
import xarray
from _bands import stored
from _maps_common import Findings, advised, node, r
from verdict import verdict

axes = {"y": ("y", 55e5 - 1e3 * np.arange(12), {"axis": "Y"}), "x": ("x", 5e5 + 1e3 * np.arange(15), {"axis": "X"})}
findings, humidity = Findings(), stored[0] / 2.5
packed = {"dtype": "i2", "scale_factor": 0.1, "_FillValue": -9999}
cases = {
    "control, floats": {"valid_range": [0.0, 100.0]},
    "a. whole numbers": {"valid_range": [0, 100]},
    "a. whole numbers of 32 bits": {"valid_range": np.int32([0, 100])},
    "b. a float beside a whole `raw_valid_max`": {"valid_max": 100.0, "raw_valid_max": 1000},
    "c. stored units, unsigned 32 bits": {"valid_range": np.uint32([1000, 3000])},
}
with node() as folder:
    for what, about in cases.items():
        encoding = packed | ({"add_offset": -100.0} if "unsigned" in what else {})
        xarray.Dataset({"v": (("y", "x"), humidity, about)}, axes).to_netcdf(folder / "air.nc", encoding={"v": encoding})
        unit = "stored" if "stored" in what else "true"
        in_r = r(folder, f"""count <- function(it) nobs(cholla(v ~ 1, it, fixed = p))
            capture.output(found <- advised(count("air.nc"), "limits =", count(cholla_read("air.nc", limits = "{unit}")))); found""")
        settled = lambda: cholla.Model(cholla.read(folder / "air.nc", limits=unit))
        counts = [int(in_r[0]), advised(lambda: cholla.Model(folder / "air.nc"), "limits=", settled).n]
        findings.note(set(counts) - {humidity.size}, f"{what}: of {humidity.size} cells R and Python have {counts}")
verdict(findings.is_bug, findings.seen)
