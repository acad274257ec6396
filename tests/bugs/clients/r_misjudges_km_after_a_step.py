"""R refuses a raster in km that was given its system as advised and then projected to degrees; and takes km for metres after `extend`."""

import numpy as np
import xarray
from _maps_common import Findings, accept_refusals, node, r
from verdict import verdict

accept_refusals("has its axes in units of 1000 m")

FIT = """laea <- "+proj=laea +lat_0=50 +lon_0=10 +datum=WGS84"; new <- cholla_read("km.nc")
fit <- cholla(value ~ 1, data.frame(x = 1e5 * sin(1:60), y = 1e5 * cos(2.3 * 1:60), value = sin(3 * 1:60)), crs = laea, fixed = p)
means <- function(new) { map <- predict(fit, new); terra::values(map$mean) }; """
IN_KM = 'terra::crs(new) <- paste(laea, "+units=km"); '
findings = Findings(is_sound=False)
with node() as folder:
    xarray.Dataset({"v": (("y", "x"), np.ones((11, 11)))}, {it: (it, np.linspace(-100, 100, 11), {"units": "km"}) for it in "xy"}).to_netcdf(folder / "km.nc")
    for what, target in ("control, projected to metres", "laea"), ("a. projected to degrees", '"EPSG:4326"'):
        found = r(folder, FIT + IN_KM + f'new <- terra::project(new, {target}); advised(means(new), "cholla_as_is", means(cholla_as_is(new)))')
        findings.note(found is None, f"{what}: {'refused' if found is None else 'answered'}")
    right = r(folder, FIT + IN_KM + "means(terra::extend(new, 1))")
    findings.means("b. extended, with a system in metres", r(folder, FIT + "terra::crs(new) <- laea; means(terra::extend(new, 1))"), right)
verdict(findings.is_bug, findings.seen)
