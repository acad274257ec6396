"""R fits the cells under a GeoTIFF's mask if terra opened the file and then computed on it, for the result no longer names its file.
A right client drops them, or refuses (P83). After `cholla_read()` they are dropped."""

import rasterio
from _bands import stored, tiff
from _maps_common import node, r
from verdict import verdict

cells = stored[:1].copy()
cells[0, 0, :5] = -500
with node() as folder:
    with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=True), rasterio.open(tiff(folder / "masked.tif", cells, None, 1, "float32"), "r+") as image:
        image.write_mask(cells[0] > 0)
    control, found = (r(folder, f'nobs(cholla(masked ~ 1, {way}("masked.tif") / 100, fixed = p))') for way in ("cholla_read", "terra::rast"))
assert control == 175
verdict(found is not None and found[0] != 175, f"{found} of 175 cells")
