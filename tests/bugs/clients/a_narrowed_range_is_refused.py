"""A layer has a bias added in place, and is then given a narrower valid range, to leave out its hottest cells. Python refuses it.
A right client fits the cells within the new range."""

import numpy as np
import xarray
from _bands import compare, stored
from _maps_common import Findings, node
from verdict import verdict

axes = {"y": 55e5 - 1e3 * np.arange(12), "x": 5e5 + 1e3 * np.arange(15)}
findings = Findings(is_sound=True)
with node() as folder:
    xarray.Dataset({"air": (("y", "x"), 260 + stored[0] / 5, {"valid_range": [200.0, 350.0]})}, axes).to_netcdf(path := folder / "air.nc")
    for what, bias in {"control, no bias": 0, "with a bias": 0.5}.items():
        raster = xarray.load_dataset(path)
        raster["air"] += bias
        raster.air.attrs["valid_range"] = [200.0, 300.05]
        compare(findings, what, raster, "air ~ 1", raster.where(raster.air < 300.05))
verdict(findings.is_bug, findings.seen)
