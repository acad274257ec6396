"""A GeoTIFF whose rows run from south to north, as xarray writes a grid with a rising y, has its mask laid on upside down in R. The masked cells
are fitted, and as many sound ones are dropped, in silence. A right client fits the cells that Python does (P83)."""

import cholla
import numpy as np
import rasterio
from _bands import stored
from _maps_common import UTM, Findings, node, r
from verdict import verdict

findings, is_full = Findings(), np.arange(12)[:, None] + np.zeros(15) >= 3
with node() as folder:
    for what, step in {"control, north up": -1000, "south up": 1000}.items():
        with rasterio.open(path := folder / "image.tif", "w", "GTiff", 15, 12, 1, UTM, rasterio.Affine(1000, 0, 5e5, 0, step, 55e5), "float32") as image:
            image.write(np.where(is_full, stored[0], -9999).astype("f4"), 1)
            image.write_mask(is_full)
        code = """seen <- function(data) { values <- model.frame(cholla(image ~ 1, data, fixed = p))[[1]]; c(length(values), mean(values)) }
            c(seen("image.tif"), seen(cholla_read("image.tif")))"""
        right, python = stored[0][is_full], cholla.Model(path, "band_1 ~ 1").n
        for how, (count, mean) in zip(("by path", "cholla_read"), r(folder, code).reshape(2, 2), strict=True):
            is_wrong = not count == python == right.size or abs(mean - right.mean()) > 1e-6
            findings.note(is_wrong, f"{what}, {how}: {count:.0f} cells of mean {mean:.1f}, right {right.size} of {right.mean():.1f}")
verdict(findings.is_bug, findings.seen)
