"""Labels that are laid out as a raster is are scrambled: a matrix of groups in R's validation, an array of regions or weights in R,
and an array of groups with a row for each x in Python."""

import cholla
import numpy as np
import pandas as pd
import xarray
from _maps_common import PARAMETERS, Findings, accept_refusals, measured, node, r, unless_refused
from verdict import verdict

accept_refusals("needs the shape (8, 10)", "give it as a DataArray")

CODE = """
suppressMessages(library(terra)); cells <- cholla_read("d.nc"); zones <- setValues(rast(cells), rep(1:2, each = 40))
fit <- cholla(value ~ 1, cells, fixed = p); map <- predict(fit, cells, nsim = 5)
unless_refused <- function(found) tryCatch(found, cholla_invalid_input = function(e) 0)
split <- function(groups) unless_refused(sum(table(cholla_validate(fit, groups = groups)$rows$fold, values(zones)) > 0) - 2)
off <- function(labels) unless_refused(max(abs(cholla_regions(map, labels)$mean - cholla_regions(map, zones)$mean)))
c(split(values(zones)), off(as.matrix(zones, wide = TRUE)), split(as.matrix(zones, wide = TRUE)), off(as.array(zones)))
"""
NAMES = ["control, groups as values", "control, regions as a matrix", "a. R, groups as a matrix: split", "b. R, regions as an array: off by"]
findings, x, y = Findings(), 500e3 + np.arange(10) * 5e3, 5535e3 - np.arange(8) * 5e3
table = measured(pd.DataFrame([(a, b) for b in y for a in x], columns=["x", "y"]))
cells = xarray.DataArray(table.value.values.reshape(8, 10), {"y": y, "x": x}, name="value")
with node() as folder:
    cells.to_netcdf(folder / "d.nc")
    for name, error in zip(NAMES, r(folder, CODE), strict=True):
        findings.note(error > 1e-9, f"{name} {error:.3g}")
    for name, raster in ("control, Python (y, x)", cells), ("c. Python (x, y)", cells.T), ("c. square", cells[:, :8].T):
        zones = (raster.y > 5517e3).broadcast_like(raster).transpose(*raster.dims).values
        rows = unless_refused(lambda: cholla.Model(raster).validate(PARAMETERS, groups=zones).rows)
        split = 0 if rows is None else (rows.groupby(rows.y > 5517e3).fold.nunique() > 1).sum()
        findings.note(split, f"{name}: split {split}")
verdict(findings.is_bug, findings.seen)
