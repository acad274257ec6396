"""One prediction on a raster is made coarser by `terra::aggregate()`, to match a raster of regions or of people. Its
draws are still joint, but `cholla_regions()` says that "a region has rows of several predictions", and refuses.

The cause: a mean of a few signed draws often ends in a byte that passes for a signature again, but for another one.
Earlier releases answered. A right program gives the standard error of the fine raster, which is the control.
"""

import numpy as np
from _maps_common import accept_refusals, node, r
from verdict import verdict

CODE = """set.seed(%d); d <- data.frame(x = runif(120, 0, 100), y = runif(120, 0, 100))
d$value <- sin(d$x / 20) + rnorm(120) / 5
fit <- cholla(value ~ 1, d, fixed = replace(p, "range", 30))
cells <- terra::rast(nrows = 20, ncols = 20, xmin = 0, xmax = 100, ymin = 0, ymax = 100, crs = "local", vals = 1)
map <- predict(fit, cells, nsim = 100); if (%s) map <- terra::aggregate(map, 2)
cholla_regions(map, rep(1, terra::ncell(map)), scale = "value")$standard_error"""

accept_refusals("several predictions")
with node() as folder:
    right, found = ([r(folder, CODE % (seed, is_coarse)) for seed in (1, 2, 3)] for is_coarse in ("FALSE", "TRUE"))
assert all(it is not None for it in right), "the control"
verdict(
    any(it is None or not np.allclose(it, own) for it, own in zip(found, right, strict=True)),
    f"standard errors {found}, right {right}",
)
