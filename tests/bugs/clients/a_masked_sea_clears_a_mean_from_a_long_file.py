"""A monthly mean from a long file still has its invalid cells fitted, if the labelled day has any invalid cell, such as the sea, and the user has masked that.
The control is the first year in a file of its own. A right client drops that cell, or refuses (P83)."""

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
        cells[:, :10], cells[14, 30, 4] = 254, 250  # The sea, and a cloud.
        axes = {"time": pd.date_range("2010", periods=days), "y": np.arange(120.0), "x": np.arange(120.0)}
        xarray.Dataset({"snow": (tuple(axes), cells, {"valid_range": np.array([0, 100], "u1")})}, axes).to_netcdf(path := folder / f"{days}.nc")
        with xarray.open_dataset(path) as file:
            january = file.snow.sel(time="2010").resample(time="MS").mean()[0].where(file.y >= 10)
            count = unless_refused(lambda: cholla.Model(january).n)
        findings.note(count == 110 * 120, f"{what}: {count or 'none'} of 13200 land cells are fitted")
verdict(findings.is_bug, findings.seen)
