"""The regions are a matrix that is laid out as the map is. `cholla_predict_regions` gets them right if the new sites
are a SpatRaster. If they are that raster's path, or a RasterLayer, it silently takes the matrix column by column,
and the cells row by row. So each region has other cells. `cholla_validate(by =)` does the same with a fit of a
raster, though `groups` refuses such a matrix.

It breaks P26 and P83, and `?cholla_validate` ("a matrix that is laid out as the map is").

The cause: regions.R gives `region_members` the user's `newdata`, and not what `new_source` has read, so `by_site`
(validate.R) sees no raster. `by` is checked only for its length.

A right program lays the matrix over the cells, or refuses it. In the control, the raster is opened first.
"""

import numpy as np
from _maps_common import UTM, Findings, accept_refusals, node, r, survey
from verdict import verdict

SET_UP = f"""
cells <- terra::rast(terra::ext(500e3, 550e3, 5500e3, 5550e3), ncols = 10, nrows = 8, crs = "{UTM}")
zones <- terra::setValues(cells, 1 + (terra::xFromCell(cells, 1:80) > 525e3))
terra::writeRaster(zones, "cells.tif", overwrite = TRUE)
laid_out <- terra::as.matrix(zones, wide = TRUE)
fit <- cholla(value ~ 1, "data.csv", crs = "{UTM}", fixed = p)
"""
OF_A_RASTER = """
set.seed(1)
noisy <- stats::setNames(terra::setValues(cells, rnorm(80) * terra::values(zones)^4), "value")
fit <- cholla(value ~ 1, noisy, fixed = replace(p, "nugget", 100))
"""
accept_refusals("matrix", "must be a vector")

findings = Findings(is_sound=False)
with node() as folder:
    survey(150).assign(value=lambda it: it["value"] + (it["x"] - 500e3) / 5e3).to_csv(folder / "data.csv", index=False)
    right = r(folder, SET_UP + "tapply(terra::values(predict(fit, zones)$mean), terra::values(zones), mean)")
    control = r(folder, SET_UP + "cholla_predict_regions(fit, zones, laid_out)$mean")
    assert np.abs(control - right).max() < 1e-4, "the control"
    findings.means("a path", r(folder, SET_UP + 'cholla_predict_regions(fit, "cells.tif", laid_out)$mean'), right)
    validation = SET_UP + OF_A_RASTER + "cholla_validate(fit, by = %s)$by$rmse"
    findings.means("RMSEs by zone", r(folder, validation % "laid_out"), r(folder, validation % "terra::values(zones)"))
verdict(findings.is_bug, findings.seen)
