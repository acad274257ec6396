"""R moved the cells of a NetCDF file whose axes are floats, so its log-likelihood was not that of the file's numbers.

A right client takes each cell to be where the file says, as Python does.
"""

import cholla
import numpy as np
import xarray
from _maps_common import PARAMETERS, Dense, Findings, agrees, measured, node, r
from verdict import verdict

axes = {"y": np.float32(55e5 + 1234.56 * np.arange(6)), "x": np.float32(5e5 + 1234.56 * np.arange(8))}
table = measured(xarray.Dataset(coords=axes).to_dataframe(["y", "x"]).reset_index().astype(float))
findings, right = Findings(is_sound=True), Dense(table).loglik
with node() as folder:
    xarray.Dataset({"value": (("y", "x"), table["value"].to_numpy().reshape(6, 8))}, axes).to_netcdf(folder / "a.nc")
    assert agrees(cholla.Model(folder / "a.nc").loglik(PARAMETERS), right)
    for data in '"a.nc"', 'cholla_read("a.nc") * 1':
        findings.loglik(data, r(folder, f"cholla_likelihood(value ~ 1, {data})(p)"), right)
verdict(findings.is_bug, findings.seen)
