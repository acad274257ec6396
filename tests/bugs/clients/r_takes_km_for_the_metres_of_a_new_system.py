"""R's advice for a raster in km without a system leads to a wrong map, where Python's leads to the right one. And R's map of a raster
without a system lacks the model's."""

import cholla
import numpy as np
import pandas as pd
import rioxarray  # noqa: F401
import xarray
from _maps_common import PARAMETERS, UTM, Dense, Findings, accept_refusals, advised, node, r, survey
from verdict import verdict

accept_refusals("has its axes in units of 1000 m")

findings, table, x, y = Findings(is_sound=False), survey(120), 500e3 + np.arange(10) * 5e3, 5535e3 - np.arange(8) * 5e3
right = Dense(table).predict(pd.DataFrame([(a, b) for b in y for a in x], columns=["x", "y"]))[0]
FIT = f'fit <- cholla(value ~ 1, "d.csv", crs = "{UTM}", fixed = p);'
with node() as folder:
    table.to_csv(folder / "d.csv", index=False)
    model = cholla.Model(table, crs=UTM)
    for unit, size in ("m", 1), ("km", 1000):
        raster = xarray.Dataset({"mask": (("y", "x"), np.ones((8, 10)))}, {"x": ("x", x / size, {"units": unit}), "y": ("y", y / size, {"units": unit})})
        raster.to_netcdf(folder / f"{unit}.nc")
        placed = raster.rio.write_crs(UTM)
        found = advised(lambda: model.predict(PARAMETERS, placed), "in the system's unit", lambda: model.predict(PARAMETERS, placed.assign_coords(x=x, y=y)))
        findings.means(f"{unit}, Python", found.mean, right)
        code = f'new <- cholla_read("{unit}.nc"); terra::crs(new) <- "{UTM}"; map <- predict(fit, new); terra::values(map$mean)'
        findings.means(f"{unit}, R", r(folder, FIT + code), right)
    findings.is_sound = True
    converted = code.replace("map <-", "terra::ext(new) <- as.vector(terra::ext(new)) * 1000; new <- cholla_as_is(new); map <-")
    findings.means("km, R, as the refusal advises", r(folder, FIT + converted), right)
    has_system = model.predict(PARAMETERS, folder / "m.nc").crs is not None
    is_written = r(folder, FIT + 'cholla_write(predict(fit, "m.nc"), "map.tif"); nzchar(terra::crs(cholla_read("map.tif")))')[0] == 1
    findings.note(not (has_system and is_written), f"b. the map has the model's system: Python {has_system}, R {is_written}")
verdict(findings.is_bug, findings.seen)
