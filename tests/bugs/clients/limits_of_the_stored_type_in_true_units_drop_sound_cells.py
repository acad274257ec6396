"""A packed humidity has the valid range [0, 100] in its stored type. Most of its cells were dropped as invalid.

A right client asks for the unit of those limits. It does not where most cells are a few flags, as of water.
"""

import cholla
import numpy as np
import xarray
from _bands import stored
from _maps_common import advised, node, r
from verdict import verdict

AXES = {"y": ("y", 55e5 - 1e3 * np.arange(12), {"axis": "Y"}), "x": ("x", 5e5 + 1e3 * np.arange(15), {"axis": "X"})}
PACKED = {"v": {"dtype": "i2", "scale_factor": 0.1, "_FillValue": -9999}}
COUNT = 'count <- function(...) nobs(cholla(v ~ 1, cholla_read("air.nc", ...), fixed = p));'
with node() as folder:

    def write(cells):
        layer = ("y", "x"), cells, {"valid_range": np.int16([0, 100])}
        xarray.Dataset({"v": layer}, AXES).to_netcdf(folder / "air.nc", encoding=PACKED)

    def count(**unit):
        return cholla.Model(cholla.read(folder / "air.nc", **unit), "v ~ 1").n

    write(np.where(stored[0] < 80, stored[0], 250 + stored[0] % 5) / 10)
    assert count() == r(folder, COUNT + "count()") == (stored[0] < 80).sum()
    write(stored[0] / 2.5)
    in_r = r(folder, COUNT + 'advised(count(), "limits", count(limits = "true"))')
    counts = [advised(count, "limits", lambda: count(limits="true")), *in_r]
verdict(counts != [180, 180], f"of 180 cells, Python and R have {counts}")
