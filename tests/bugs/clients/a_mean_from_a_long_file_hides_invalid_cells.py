"""A monthly mean still has its invalid cells fitted if its file has over 50 million cells under it (ten years of days at 120 x 120).
The control is the same first year in a file of its own. A right client drops that cell, or refuses (P83)."""

import cholla
import numpy as np
import pandas as pd
import xarray
from _maps_common import Findings, node, unless_refused
from verdict import verdict

findings, rng = Findings(), np.random.default_rng(0)
with node() as folder:
    for what, days in ("control, one year", 365), ("ten years", 3652):
        cells = rng.integers(10, 50, (days, 120, 120), dtype="u1")
        cells[14, 3, 4] = 250  # A flag, such as "cloud".
        axes = {"time": pd.date_range("2010", periods=days), "y": np.arange(120.0), "x": np.arange(120.0)}
        xarray.Dataset({"snow": (tuple(axes), cells, {"valid_range": np.array([0, 100], "u1")})}, axes).to_netcdf(path := folder / f"{days}.nc")
        with xarray.open_dataset(path) as file:
            january = file.snow.sel(time="2010").resample(time="MS").mean()[0]
            count = unless_refused(lambda: cholla.Model(january).n)
        findings.note(count == january.size, f"{what}: {count or 'none'} of {january.size} cells are fitted")
verdict(findings.is_bug, findings.seen)
