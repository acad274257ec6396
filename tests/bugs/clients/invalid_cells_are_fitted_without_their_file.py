"""A layer's invalid cells are fitted if arithmetic has moved them into its valid range, or out of it with all the rest, and its file is gone. That breaks P83.
The layer then looks just like a sound one. A right client drops those cells, or refuses."""

import cholla
import numpy as np
import xarray
from _maps_common import Findings, node, unless_refused
from verdict import verdict

findings, cells = Findings(), 50 * np.random.default_rng(0).random((12, 15))
cells[0, 0] = 150
with node() as folder:
    xarray.Dataset({"cover": (("y", "x"), cells, {"valid_range": [0.0, 100.0]})}, {"y": np.arange(12.0), "x": np.arange(15.0)}).to_netcdf(folder / "t.nc")
    layer = xarray.load_dataset(folder / "t.nc").cover
    (folder / "t.nc").unlink()
    for moved in layer / 100, layer / 2 - 100:
        count = unless_refused(lambda: cholla.Model(moved).n)
        findings.note(count == cells.size, f"{count} of {cells.size} cells are fitted")
verdict(findings.is_bug, findings.seen)
