"""R fits the cells under a GeoTIFF's mask if terra opened the file and then computed on it, for the result no longer names its file.
A right client drops them, or refuses their code (P83). After `cholla_read()` they are dropped."""

import rasterio
from _bands import stored, tiff
from _maps_common import node, r
from verdict import verdict

cells = stored[:1].copy()
cells[0, 0, :5] = -500
with node() as folder:
    with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=True), rasterio.open(tiff(folder / "masked.tif", cells, None, 1, "float32"), "r+") as image:
        image.write_mask(cells[0] > 0)
    count = r(folder, 'nobs(cholla(masked ~ 1, cholla_read("masked.tif") / 100, fixed = p))')
    found = r(folder, """count <- function(...) nobs(cholla(masked ~ 1, terra::rast("masked.tif") / 100, fixed = p, ...))
        advised(count(), "may be a code", count(missing = -5))""")
verdict(count != 175 or found != 175, f"of 175 cells, {count} after cholla_read(), and {found} after terra")
