"""`time = ~ date + hour` is now a date and a time of day, even if `date` is a Date. But `~ as.Date(date) + hour` still
adds the hours as days, in silence.

A right program refuses the second and advises `I()`.
"""

import numpy as np
from _maps_common import Findings, agrees, node, r, survey
from verdict import verdict

findings = Findings()
with node() as folder:
    table = survey(60).assign(date=["2024-01-01", "2024-01-02"] * 30, hour=np.arange(60) % 24)
    table.to_csv(folder / "data.csv", index=False)

    def loglik(time):
        model = f'cholla_likelihood(value ~ 1, read.csv("data.csv"), covariance = "spacetime", time = ~ {time})'
        return r(folder, f"{model}(c(p, time_range = 1))")

    [right] = loglik("I(as.Date(date) + hour / 24)")
    assert agrees(loglik("date + hour"), right)
    call = 'cholla_likelihood(value ~ 1, read.csv("data.csv"), covariance = "spacetime", time = ~ as.Date(date) + hour)'
    advice = 'function(it) as.double(grepl("in I()", conditionMessage(it), fixed = TRUE))'
    is_advised = r(folder, f"tryCatch({{{call}; 0}}, error = {advice})") == 1
    findings.note(not is_advised, f"as.Date(date) + hour is refused with advice: {is_advised}")
verdict(findings.is_bug, findings.seen)
