"""`time = ~ date + hour` is a date and a time of day. With `+ minute / 60`, or with `- 1` for hours that count from 1,
the hours become days in silence (P97). A right program counts them as hours, or refuses.
"""

import numpy as np
from _maps_common import Findings, agrees, node, r, survey
from verdict import verdict


def loglik(time):
    data = 'transform(read.csv("data.csv"), date = as.Date(date))'
    model = f'cholla_likelihood(value ~ 1, {data}, covariance = "spacetime", time = ~ {time})'
    return r(folder, f"{model}(c(p, time_range = 1))")


findings = Findings()
with node() as folder:
    table = survey(60).assign(date=["2024-01-01", "2024-01-02"] * 30, hour=1 + np.arange(60) % 24, minute=30)
    table.to_csv(folder / "data.csv", index=False)
    [right] = loglik("I(date + hour / 24)")
    assert agrees(loglik("date + hour"), right)
    for time in ("date + hour + minute / 60", "date + hour - 1"):
        findings.loglik(time, loglik(time), right)
verdict(findings.is_bug, findings.seen)
