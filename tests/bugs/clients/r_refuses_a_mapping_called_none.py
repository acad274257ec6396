"""R takes a NetCDF layer's `grid_mapping = "none"` for a missing variable, and refuses the file. A right client maps
on its cells.
"""

import numpy as np
import xarray
from _maps_common import UTM, Dense, Findings, node, r, survey
from verdict import verdict

findings, table = Findings(is_sound=True), survey(120)
axes = {"y": 5511e3 - 1e3 * np.arange(12), "x": 500e3 + 1e3 * np.arange(15)}
raster = xarray.Dataset(
    {"kelvin": (tuple(axes), np.full((12, 15), 280.0), {"valid_range": [150.0, 350.0], "grid_mapping": "none"})}, axes
)
right = Dense(table).predict(raster.to_dataframe(list(axes)).reset_index())[0]
with node() as folder:
    raster.to_netcdf(folder / "none.nc")
    table.to_csv(folder / "data.csv", index=False)
    code = (
        f'map <- predict(cholla(value ~ 1, "data.csv", crs = "{UTM}", fixed = p), "none.nc"); terra::values(map$mean)'
    )
    findings.means("no mapping", r(folder, code), right)
verdict(findings.is_bug, findings.seen)
