"""Under `DECIMAL_PRECISION=6`, GDAL writes a nodata of 99.900000 and empty cells of 99.900002, which it reads back as
empty. Python and R fit them as measurements (P97).
"""

import cholla
import numpy as np
import rasterio
from _maps_common import Findings, node, r, unless_refused
from verdict import verdict


def note(**options):
    cells, path = np.random.default_rng(1).uniform(1, 120, (8, 8)).round(2).astype("float32"), folder / "grid.asc"
    cells[2, 2:6] = 99.9
    corner = rasterio.transform.from_origin(500e3, 5500e3, 1000, 1000)
    with rasterio.open(path, "w", "AAIGrid", 8, 8, 1, None, corner, "float32", 99.9, **options) as grid:
        grid.write(cells, 1)
    with rasterio.open(path) as grid:
        assert grid.read(1, masked=True).count() == 60
    in_r = r(folder, 'nobs(cholla(grid ~ 1, "grid.asc", fixed = p))')
    counts = [unless_refused(lambda: cholla.Model(path).n), None if in_r is None else int(in_r[0])]
    findings.note(counts != [60, 60], f"{options}: Python and R fit {counts} cells of 60")


findings = Findings()
with node() as folder:
    note()
    assert not findings.is_bug, findings.seen
    note(DECIMAL_PRECISION=6)
    note(SIGNIFICANT_DIGITS=9)
verdict(findings.is_bug, findings.seen)
