"""R's `I(at > start)`, with a POSIXct `start`, takes a file's `2024-02-15T13:00:00Z` for that day's midnight, in
silence. With a space for the `T` it is right. data.md: dates in text are dates to a formula that only compares them
(P97, N60).

`ranks_rightly` (dates.R:22) leaves any text that begins with a date to as.POSIXct(), which stops reading at the `T`.
"""

import numpy as np
import pandas as pd
from _maps_common import Dense, Findings, accept_refusals, agrees, node, r, survey
from verdict import verdict

START = 'Sys.setenv(TZ = "{0}"); start <- as.POSIXct("2024-02-15 12:00:00", tz = "{0}")'


def loglik(spelling, zone="UTC"):
    table.to_csv(folder / "data.csv", index=False, date_format=spelling)
    return r(folder, f'{START.format(zone)}; cholla_likelihood(value ~ I(at > start), "data.csv")(p)')


accept_refusals("as text")
table, findings = survey(90).assign(at=pd.date_range("2024-02-13", periods=90, freq="h")), Findings(False)
right = Dense(table, design=np.c_[np.ones(90), table["at"] > "2024-02-15 12:00"]).loglik
with node() as folder:
    assert agrees(loglik("%Y-%m-%d %H:%M:%S"), right), "the control"
    for spelling in "%Y-%m-%dT%H:%M:%S", "%Y-%m-%dT%H:%M:%SZ":
        findings.loglik(spelling, loglik(spelling), right)
    for spelling in "%Y-%m-%dT%H:%M:%S", "%Y-%m-%dT%H:%M:%S+01:00":
        findings.loglik(f"{spelling} in Paris", loglik(spelling, "Europe/Paris"), right)
verdict(findings.is_bug, findings.seen)
