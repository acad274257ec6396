"""GDAL writes a float grid's NODATA_value in double precision, and its empty cells in single: 99.900000000000005684
and 99.90000152587890625. R compares the two exactly, so it fits the empty cells, or refuses them as a code (-999.9).
Python drops them, as R did while GDAL read the cells.

A right program drops them.
"""

import cholla
import numpy as np
import rasterio
from _maps_common import UTM, Findings, node, r
from verdict import verdict

findings = Findings(is_sound=True)
grid = {"width": 8, "height": 8, "count": 1, "crs": UTM, "transform": rasterio.Affine(5e3, 0, 5e5, 0, -5e3, 555e4)}
with node() as folder:

    def count_in_r(nodata, mean):
        cells = np.random.default_rng(1).normal(mean, 8, (8, 8)).astype("float32")
        cells[0, :5] = nodata
        with rasterio.open(folder / "grid.asc", "w", driver="AAIGrid", dtype="float32", nodata=nodata, **grid) as file:
            file.write(cells, 1)
        assert cholla.Model(folder / "grid.asc", "band_1").n == 59
        return r(folder, 'nobs(cholla(grid ~ 1, "grid.asc", fixed = p))')

    assert count_in_r(-9999, 50) == 59
    for nodata, mean in (99.9, 50), (-9.99, 3), (-999.9, 3):
        found = count_in_r(nodata, mean)
        findings.note(found != 59, f"nodata {nodata}: R fits {found} of 59 cells")
verdict(findings.is_bug, findings.seen)
