"""R fits the cells under a GeoTIFF's mask if terra opened the file and then computed on it, for the result no longer names its file.
Nothing tells it from a raster that was made by hand (docs/promises.md), so a right client prints its range. After `cholla_read()` they are dropped."""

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
    is_said = r(folder, """said <- tryCatch(cholla(masked ~ 1, terra::rast("masked.tif") / 100, fixed = p), message = conditionMessage)
        grepl("`masked` runs from -5 to", said)""")
verdict(count != 175 or is_said != 1, f"after cholla_read(), {count} of 175 cells; the range is printed: {is_said}")
