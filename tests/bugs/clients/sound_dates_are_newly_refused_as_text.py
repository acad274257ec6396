"""Sound comparisons of dates, which f8a83122 answers rightly, are refused: "would compare the dates as text" (N61,
P97).

- In R, one blank day among new sites from `read.csv` refuses the whole map. That site got NA. "" counts as a spelling
(clients/r/R/dates.R:103).
- In R, `day == "2024/3/9"`, spelt just as the file does, since 2024/3/10 has more digits (dates.R:57).
- In both, `at >= "2024-03-10T06:00Z"` on moments with seconds, of which none ties (dates.R:66, comparisons.py:42).
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict

FIT = 'cholla(value ~ I(day >= as.Date("2024-03-09")), read.csv("data.csv"), fixed = p)'
MAP = f'predict({FIT}, read.csv("{{}}"))$mean[-1]'.format
LATE = 'value ~ I(at >= "2024-03-10T06:00Z")'


def dense(column):
    return Dense(table, design=np.c_[np.ones(60), column])


accept_refusals("as text")
at, findings = pd.date_range("2024-03-05", periods=20, freq="12h").repeat(3), Findings()
table = survey(60).assign(day=at.strftime("%F"), short=at.strftime("%Y/%-m/%-d"), at=at.strftime("%FT%TZ"))
means = dense(at >= "2024-03-09").predict(table, np.c_[np.ones(60), at >= "2024-03-09"])[0][1:]
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    table.assign(day=table.day[1:]).to_csv(folder / "gap.csv", index=False)
    assert np.allclose(r(folder, MAP("data.csv")), means), "the control"
    findings.means("a blank day", r(folder, MAP("gap.csv")), means)
    found = r(folder, 'cholla_likelihood(value ~ I(short == "2024/3/9"), "data.csv")(p)')
    findings.loglik("2024/3/9", found, dense(table.short == "2024/3/9").loglik)
    right = dense(at >= "2024-03-10 06:00").loglik
    findings.loglik("06:00Z in R", r(folder, f'cholla_likelihood({LATE}, "data.csv")(p)'), right)
    findings.loglik(
        "06:00Z in Python", unless_refused(lambda: cholla.Model(folder / "data.csv", LATE).loglik(PARAMETERS)), right
    )
verdict(findings.is_bug, findings.seen)
