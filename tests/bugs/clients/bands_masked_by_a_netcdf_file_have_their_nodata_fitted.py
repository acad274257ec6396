"""Bands of `to_dataset("band")` that are masked by one day of a NetCDF file have their nodata fitted, and lose their scale, in silence.
The same mask from memory leads to a refusal. A right client drops those cells and scales the rest, or refuses (P83)."""

import pandas as pd
import xarray
from _bands import compare, elevation, opened, stored, tiff
from _maps_common import Findings, node
from verdict import verdict

findings = Findings()
stored[:, 0, :5] = 0
with node() as folder:
    for nodata, scale in (0, 1), (0, 1e-4):
        bands = opened(tiff(folder / f"{scale}.tif", stored, nodata, scale))
        axes = {"time": pd.date_range("2021-03-04", periods=2), "y": bands.y.values, "x": bands.x.values}
        weather = xarray.Dataset({"cloud": (("time", "y", "x"), [elevation % 10, elevation % 7])}, axes)
        weather.to_netcdf(folder / "weather.nc")
        for what, it in ("control, from memory", weather), ("from a file", xarray.load_dataset(folder / "weather.nc")):
            clear = bands.where(it.cloud.sel(time="2021-03-04") < 8)
            compare(findings, f"scale {scale}, {what}", clear, "red ~ nir", clear.where(clear != nodata) * scale)
verdict(findings.is_bug, findings.seen)
