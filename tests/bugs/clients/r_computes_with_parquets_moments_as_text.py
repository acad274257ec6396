"""In R's formulas, a Parquet file's timestamps are text such as "2024-02-15 00:00:00.000000". Python has moments.

So `day <= "2024-02-15"` silently leaves that day out, and spatial.md's own `format(day, "%m")` is refused
(`of_data`, clients/r/R/cells.R:135). P97, N60; data.md: "Types are believed".
"""

import cholla
import pandas as pd
from _maps_common import PARAMETERS, Findings, accept_refusals, agrees, node, r, survey
from verdict import verdict


def logliks(term):
    in_r = r(folder, f'cholla_likelihood(value ~ {term}, "sites.parquet")(p)')
    return in_r, cholla.Model(folder / "sites.parquet", f"value ~ {term}").loglik(PARAMETERS)


table, findings = survey(90), Findings()
table["day"] = pd.date_range("2024-02-13", periods=5).repeat(18)
accept_refusals("the formula cannot be evaluated")
with node() as folder:
    table.to_parquet(folder / "sites.parquet")
    assert agrees(*logliks('I(day < "2024-02-16")'))
    findings.loglik("up to a day", *logliks('I(day <= "2024-02-15")'))
    found = r(folder, 'cholla_likelihood(value ~ format(day, "%d"), "sites.parquet")(p)')
    findings.note(found is None, f"format: {found or 'refused'}")

verdict(findings.is_bug, findings.seen)
