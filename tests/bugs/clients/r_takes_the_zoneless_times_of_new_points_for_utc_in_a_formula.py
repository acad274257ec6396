"""The data's times are in Europe/Berlin, and the mean has `format(at, "%H")`. The new sites are a GeoPackage or GeoJSON
whose times have no offset. R silently takes those for UTC, and so gives each the mean of two hours later. The same
times in CSV are read on the data's clock, and Python reads all three so.

It breaks N98 ("A time without an offset is on the data's clock, in a file of new sites") and P97.

The cause: `read_points` marks such moments with `NO_ZONE`. `in_units_of` (cells.R) heeds that only if the data's
dates were read from text. Otherwise it gives them the data's `tzone`, which keeps the instant and moves the hour.

A right program reads them on the data's clock. In the control, the new sites are CSV.
"""

import geopandas
import numpy as np
import pandas as pd
from _maps_common import UTM, Findings, node, r, sites, survey
from verdict import verdict

hours, nth = pd.date_range("2024-07-20 06:00", periods=6, freq="h"), np.arange(180) % 6
table, cells = survey(180).assign(at=hours[nth]), sites(5, 2).assign(at=hours[1])
table["value"] += 3 * nth

findings = Findings(is_sound=True)
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    cells.to_csv(folder / "cells.csv", index=False)
    for name in "cells.gpkg", "cells.geojson":
        geopandas.GeoDataFrame(
            cells[["at"]], geometry=geopandas.points_from_xy(cells["x"], cells["y"]), crs=UTM
        ).to_file(folder / name)
    right, control, *found = r(
        folder,
        f"""
local <- function(file) transform(read.csv(file), at = as.POSIXct(at, tz = "Europe/Berlin"))
fit <- cholla(value ~ format(at, "%H"), local("data.csv"), crs = "{UTM}", fixed = p)
sapply(list(local("cells.csv"), "cells.csv", "cells.gpkg", "cells.geojson"), function(new) predict(fit, new)$mean)
""",
    ).reshape(4, -1)
    assert np.abs(control - right).max() < 1e-4, "the control"
    for what, means in zip(["a GeoPackage", "GeoJSON"], found, strict=True):
        findings.means(what, means, right)
verdict(findings.is_bug, findings.seen)
