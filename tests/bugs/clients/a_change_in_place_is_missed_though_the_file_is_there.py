"""A layer that was changed in place loses sound cells, if it is not found again in its NetCDF file. A right client fits them all, or refuses (P83)."""

import numpy as np
import xarray
from _bands import compare, stored
from _maps_common import Findings, node
from verdict import verdict

axes = {"y": ("y", 55e5 - 1e3 * np.arange(12), {"axis": "Y"}), "x": ("x", 5e5 + 1e3 * np.arange(15), {"axis": "X"})}


def table(cells, name="v"):
    return xarray.Dataset({name: (("y", "x"), cells)}, axes)


findings, speed = Findings(), stored[0] / 5
with node() as folder:
    file = xarray.Dataset({name: (("y", "x"), speed, {"valid_range": [0.0, 60.0]}) for name in "vw"}, axes)
    file.expand_dims(time=[np.datetime64("2020-01-01T12")]).to_netcdf(path := folder / "wind.nc")
    file.expand_dims(time=[1]).assign_coords(time=("time", [1], {"units": "months since 2000-01-01"})).to_netcdf(folder / "months.nc")
    file.to_netcdf(folder / "group.nc", group="data")
    load = xarray.load_dataset
    for what, it in {
        "control": load(path),
        "a. renamed": load(path).rename(v="wind"),
        "b. moved": load(path).assign_coords(x=file.x + 77),
        "c. months": load(folder / "months.nc", decode_times=False),
        "d. in a group": load(folder / "group.nc", group="data"),
    }.items():
        it[name := "wind" if "wind" in it else "v"] *= 3.6
        compare(findings, what, it, f"{name} ~ 1", table(speed * 3.6, name).assign_coords(x=it.x))
verdict(findings.is_bug, findings.seen)
