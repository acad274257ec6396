"""`time = ~ date + hour / 24 + minute / 24` counted minutes as hours, since each part had the factor of some unit
(P97).
"""

import numpy as np
from _maps_common import Findings, accept_refusals, node, r, survey
from verdict import verdict

accept_refusals("may mix units")


def loglik(time):
    data = 'transform(read.csv("data.csv"), date = as.Date(date), lead = 2)'
    model = f'cholla_likelihood(value ~ 1, {data}, covariance = "spacetime", time = ~ {time})'
    return r(folder, f"{model}(c(p, time_range = 1))")


findings, nth = Findings(), np.arange(60)
with node() as folder:
    survey(60).assign(date=["2024-01-01", "2024-01-02"] * 30, hour=nth % 24, minute=nth).to_csv(folder / "data.csv")
    [right] = loglik("I(date + hour / 24 + minute / 1440)")
    for rest in "(hour + minute / 60) / 24", "(hour - 1) / 24 + minute / (24 * 60) + lead / 24":
        findings.loglik(rest, loglik(f"date + {rest}"), right)
    for time in "date + hour / 24 + minute / 24", "date + (hour + minute / 24) / 24", "as.POSIXct(date) + 60 * hour":
        findings.refusal(time, loglik(time))
verdict(findings.is_bug, findings.seen)
