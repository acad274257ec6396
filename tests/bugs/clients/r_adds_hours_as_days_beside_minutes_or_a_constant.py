"""`time = ~ date + hour` is a date and a time of day. With `+ minute / 60`, or with `- 1` for hours that count from 1,
the hours become days in silence (P97). A right program counts them as hours, or refuses.
"""

import numpy as np
from _maps_common import Findings, accept_refusals, node, r, survey
from verdict import verdict

accept_refusals("may mix units")


def loglik(time):
    data = 'transform(read.csv("data.csv"), date = as.Date(date))'
    model = f'cholla_likelihood(value ~ 1, {data}, covariance = "spacetime", time = ~ {time})'
    return r(folder, f"{model}(c(p, time_range = 1))")


findings = Findings()
with node() as folder:
    table = survey(60).assign(date=["2024-01-01", "2024-01-02"] * 30, hour=1 + np.arange(60) % 24, minute=30)
    table.to_csv(folder / "data.csv", index=False)
    [right] = loglik("I(date + hour / 24)")
    for time in "date + hour", "date + (hour - 1) / 24 + minute / 60 / 24", "as.POSIXct(date) + 3600 * hour":
        findings.loglik(time, loglik(time), right)
    for rest in "hour + minute / 60", "hour - 1", "(60 * hour + minute) / 60":
        findings.refusal(rest, loglik(f"date + {rest}"))
    for time in "as.POSIXct(date + hour)", "as.POSIXct(date) + hour / 24", "as.numeric(date) + hour + minute / 60":
        findings.refusal(time, loglik(time))
verdict(findings.is_bug, findings.seen)
