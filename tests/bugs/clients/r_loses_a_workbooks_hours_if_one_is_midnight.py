"""The reader spells a workbook's midnight as a bare date. R's `as.POSIXct` then takes the one format that suits all
cells, and drops every hour in silence. The same table in CSV or Parquet is right (P97).
"""

import pandas as pd
from _maps_common import Findings, agrees, node, r, survey
from verdict import verdict


def loglik(name, time):
    model = f'cholla_likelihood(value ~ 1, "{name}", covariance = "spacetime", time = ~ {time})'
    return r(folder, f"{model}(c(p, time_range = 1))")


findings, converted = Findings(is_sound=True), 'as.POSIXct(when, tz = "UTC")'
with node() as folder:
    table = survey(60).assign(when=pd.date_range("2023-07-01 01:00", periods=60, freq="h"))
    table.to_csv(folder / "data.csv", index=False)
    table.to_parquet(folder / "data.parquet")
    table.to_excel(folder / "data.xlsx", index=False)
    [right] = loglik("data.xlsx", "when")
    assert agrees(loglik("data.csv", converted), right) and agrees(loglik("data.parquet", converted), right)
    findings.loglik("workbook", loglik("data.xlsx", converted), right)
verdict(findings.is_bug, findings.seen)
