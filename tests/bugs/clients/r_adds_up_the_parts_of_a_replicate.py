"""R adds up `replicate = ~ year(date) + month(date)`, which merges replicates."""

import numpy as np
import pandas as pd
from _maps_common import Dense, Findings, node, r, survey
from verdict import verdict

table, findings = survey(120), Findings(is_sound=True)
table["date"] = pd.Timestamp("2021-01-01") + pd.to_timedelta(31 * np.random.default_rng(1).integers(0, 20, 120), "D")
table = table.assign(yr=table.date.dt.year, mo=table.date.dt.month)
with node() as folder:
    table.to_csv(folder / "d.csv", index=False)
    for replicate in ["yr + mo", "year(date) + month(date)", "yr + month(date)", "d$yr + d$mo", "100 * yr + mo"]:
        code = f'''d <- read.csv("d.csv"); d$date <- as.Date(d$date)
            year <- function(x) as.POSIXlt(x)$year + 1900; month <- function(x) as.POSIXlt(x)$mon + 1 # as in lubridate
            logLik(cholla(value ~ 1, d, replicate = ~ {replicate}, fixed = p))'''
        findings.loglik(replicate, r(folder, code), Dense(table, replicate="date").loglik)
verdict(findings.is_bug, findings.seen)
