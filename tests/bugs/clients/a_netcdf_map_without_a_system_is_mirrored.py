"""A NetCDF map that Python saves without a coordinate system is upside down to GDAL and terra, as its axes are not marked.

That breaks P84 (a saved map is in the right place). R's own writer marks them. A right file is read the right way up.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, UTM, Findings, node, r, survey
from verdict import verdict

findings = Findings(is_sound=True)
with node() as folder:
    for crs in UTM, None:  # The first is the control.
        model = cholla.Model(survey(), crs=crs)
        grid = model.grid((7, 5))
        prediction = model.predict(PARAMETERS, grid)
        prediction.save(folder / "map.nc")
        grid.to_csv(folder / "grid.csv", index=False)
        found = r(folder, 'terra::extract(terra::rast("map.nc", "mean"), as.matrix(read.csv("grid.csv")))[[1]]')
        findings.means(f"crs={crs}, read by terra", found, prediction.mean)
        findings.note(False, f"mirrored: {np.allclose(found.reshape(5, 7)[::-1].ravel(), prediction.mean)}")
verdict(findings.is_bug, findings.seen)
