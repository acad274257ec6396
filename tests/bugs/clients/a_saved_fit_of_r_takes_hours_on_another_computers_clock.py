"""The data's times come from a plain `as.POSIXct()` on a computer in Berlin, and the mean has `format(at, "%H")`. The
fit is saved, and read on a server in UTC. There the very same new sites, even with their zone named, silently get
the mean of two hours earlier. The fit's own rows keep the hours of Berlin.

It breaks data.md, Time zones (formulas take hours on the data's clock), and N61.

The cause: such times have the `tzone` "", which is whatever zone the session has. The fit keeps that "", and
`in_units_of` gives it to the new sites.

A right program notes the session's zone at the fit. In the control, the data's zone is named.
"""

import numpy as np
import pandas as pd
from _maps_common import Findings, node, r, sites, survey
from verdict import verdict

hours, nth = pd.date_range("2024-07-20 06:00", periods=6, freq="h"), np.arange(180) % 6
table = survey(180).assign(at=hours[nth])
table["value"] += 3 * nth
PREDICT = """
cells <- transform(read.csv("cells.csv"), at = as.POSIXct("2024-07-20 09:00", tz = "Europe/Berlin"))
sapply(readRDS("fits.rds"), function(fit) predict(fit, cells)$mean)
"""
FIT = """
rows <- function(zone) transform(read.csv("data.csv"), at = as.POSIXct(at, tz = zone))
fit <- function(zone) cholla(value ~ format(at, "%H"), rows(zone), fixed = p)
saveRDS(lapply(c("Europe/Berlin", ""), fit), "fits.rds")
"""

findings = Findings(is_sound=True)
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    sites(5, 2).to_csv(folder / "cells.csv", index=False)
    right, at_home = r(folder, 'Sys.setenv(TZ = "Europe/Berlin")' + FIT + PREDICT).reshape(2, -1)
    control, found = r(folder, 'Sys.setenv(TZ = "UTC")' + PREDICT).reshape(2, -1)
    assert max(np.abs(it - right).max() for it in (at_home, control)) < 1e-4, "the control"
    findings.means("in UTC", found, right)
verdict(findings.is_bug, findings.seen)
