"""A NetCDF layer with a `valid_min` or a `valid_max` alone has its invalid cells fitted, if rioxarray opened it, even with `masked=True`.
A right client drops them, "however it was opened" (P83)."""

import numpy as np
import rioxarray
import xarray
from _bands import compare, stored
from _maps_common import Findings, node
from verdict import verdict

findings = Findings()
axes = {"x": ("x", 1000.0 * np.arange(15), {"axis": "X"}), "y": ("y", 1000.0 * np.arange(12), {"axis": "Y"})}
with node() as folder:
    for nth, (limits, invalid) in enumerate([({"valid_min": 0, "valid_max": 300}, -500), ({"valid_min": 0}, -500), ({"valid_max": 300}, 999)]):
        cells, path = stored[0].astype("f4"), folder / f"{nth}.nc"
        cells[0, :5] = invalid
        raster = xarray.Dataset({"rain": (("y", "x"), cells, {key: np.float32(it) for key, it in limits.items()})}, axes)
        raster.to_netcdf(path)
        ways = {"path (control)": path, "open_dataset (control)": xarray.open_dataset(path), "open_rasterio": rioxarray.open_rasterio(path, masked=True)}
        for way, opened in ways.items():
            compare(findings, f"{'+'.join(limits)}, {way}", opened, "rain ~ 1", raster.where(raster != invalid))
verdict(findings.is_bug, findings.seen)
