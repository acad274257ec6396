"""The data's file has times without an offset, so its clock is UTC, and the mean has `C(at.dt.hour)`. The new sites
have their times in a zone. As CSV or Parquet they get the hour of UTC. As a frame or a GeoPackage they silently get
their own local hour, and so another mean. R takes the hour of UTC from all four.

It breaks data.md, Time zones ("Formulas take hours and days on [the data's clock] too"), N61 and P83.

The cause: `of_new_sites` converts zoned moments only `if zone or were_text`, and `Marks.zoned_alike` only the column
`time`. So a frame's moments keep their zone where the data has none.

A right program converts them to the data's clock, or refuses. In the control, the frame has the same moments in UTC.
"""

import cholla
import geopandas
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, UTM, Findings, accept_refusals, node, sites, survey, unless_refused
from verdict import verdict

hours, nth = pd.date_range("2024-07-20", periods=6, freq="h"), np.arange(180) % 6
table, cells = survey(180).assign(at=hours[nth]), sites(5, 2).assign(at=hours[1].tz_localize("UTC"))
table["value"] += 3 * nth
local = cells.assign(at=cells["at"].dt.tz_convert("Europe/Berlin"))
accept_refusals("time zone")

findings = Findings(is_sound=False)
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    local.to_parquet(folder / "cells.parquet")
    geopandas.GeoDataFrame(local[["at"]], geometry=geopandas.points_from_xy(local["x"], local["y"]), crs=UTM).to_file(
        folder / "cells.gpkg"
    )
    model = cholla.Model(folder / "data.csv", "value ~ C(at.dt.hour)", crs=UTM)
    right = model.predict(PARAMETERS, cells.assign(at=hours[1])).mean
    assert np.abs(model.predict(PARAMETERS, cells).mean - right).max() < 1e-4, "the control"
    for what, new in ("Parquet", folder / "cells.parquet"), ("a frame", local), ("a GeoPackage", folder / "cells.gpkg"):
        findings.means(what, unless_refused(lambda new=new: model.predict(PARAMETERS, new).mean), right)
verdict(findings.is_bug, findings.seen)
