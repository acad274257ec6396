"""`I(at > "2024-02-15T12:00:00Z")` is refused for a file whose moments are all written in just that way. So is
`day.between(a, b, "left")`, with the advice to write the dates as they already are. 1503f7b6 got all of them right.

data.md: dates in text are dates to a formula that only compares them (N60). `ranks_rightly` (comparisons.py:33,
dates.R:19) refuses `>` and `<=` for a bare date's sake, even if the other side is no bare date, and `_comparisons`
takes the last argument of `between` for a date. That came with 807ffdf2.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict


def note(term, column, in_r=True):
    right, formula = Dense(table, design=np.c_[np.ones(90), column]).loglik, f"value ~ I({term})"
    found = unless_refused(lambda: cholla.Model(folder / "data.csv", formula).loglik(PARAMETERS))
    findings.loglik(f"Python, {term}", found, right)
    if in_r:
        findings.loglik(f"R, {term}", r(folder, f'cholla_likelihood({formula}, "data.csv")(p)'), right)


accept_refusals("as text")
hours, findings = pd.date_range("2024-02-13", periods=90, freq="h"), Findings()
table = survey(90).assign(at=hours.strftime("%Y-%m-%dT%H:%M:%SZ"), day=hours.strftime("%Y-%m-%d"))
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    note('at >= "2024-02-15T12:00:00Z"', hours >= "2024-02-15 12:00")
    note('day.between("2024-02-14", "2024-02-15", inclusive="left")', hours.day == 14, in_r=False)
    assert not findings.is_bug, findings.seen
    findings.lines.clear()
    note('at > "2024-02-15T12:00:00Z"', hours > "2024-02-15 12:00")
    note('day.between("2024-02-14", "2024-02-15", "left")', hours.day == 14, in_r=False)
    # Letters cannot rank moments of another offset, so a refusal will do.
    findings.is_sound = False
    note('at >= "2024-02-15T12:00:00+02:00"', hours >= "2024-02-15 10:00")
verdict(findings.is_bug, findings.seen)
