"""With a window on a masked GeoTIFF whose rows run from south to north, R fits masked cells, or drops sound ones. A right client has the cells
that lie in the window, or refuses (P83)."""

import numpy as np
import rasterio
from _bands import stored
from _maps_common import UTM, Findings, node, r
from verdict import verdict

findings, is_full = Findings(), np.arange(12)[:, None] + np.zeros(15) >= 3
with node() as folder:
    for what, step in {"control, north up": -1000, "south up": 1000}.items():
        with rasterio.open(folder / "image.tif", "w", "GTiff", 15, 12, 1, UTM, rasterio.Affine(1000, 0, 5e5, 0, step, 55e5), "float32") as image:
            image.write(np.where(is_full, stored[0], -9999).astype("f4"), 1)
            image.write_mask(is_full)
        for first in 0, 6:
            south, north = sorted([55e5 + step * first, 55e5 + step * (first + 6)])
            seen = r(folder, f"""it <- terra::rast("image.tif"); terra::window(it) <- terra::ext(5e5, 515e3, {south}, {north})
                cells <- function(it) model.frame(cholla(image ~ 1, it, fixed = p))[[1]]
                values <- advised(cells(it), "cholla_read", cells(terra::`window<-`(cholla_read("image.tif"), value = terra::ext(it))))
                c(length(values), mean(values), mean(terra::values(it)))""")
            right = stored[0][first : first + 6][is_full[first : first + 6]]
            findings.note(not np.allclose(seen[:2], [right.size, right.mean()]), f"{what}, rows from {first}: count, mean and terra's own mean {seen}, right {right.size} of {right.mean():.1f}")
verdict(findings.is_bug, findings.seen)
