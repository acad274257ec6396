"""In R, `value ~ . - day` is refused, since "the dates `day` may be levels or a trend", though they are in no term.

`with_dates_as_labels` (clients/r/R/sources.R) goes by uses that count a subtracted column as a term. 555d46dc answered,
and the changelog's step is only for dates that are a term.
"""

from _maps_common import Dense, Findings, accept_refusals, agrees, node, r, survey
from verdict import verdict


def loglik(terms):
    frame = 'transform(read.csv("sites.csv"), day = as.Date("2024-03-01") + 1:4)'
    return r(folder, f"cholla_likelihood(value ~ {terms}, {frame}, coords = ~ x + y)(p)")


table, findings = survey(60).assign(height=range(60)), Findings()
accept_refusals("may be levels or a trend")
with node() as folder:
    table.to_csv(folder / "sites.csv", index=False)
    right = Dense(table, design=table.assign(one=1)[["one", "height"]]).loglik
    assert agrees(loglik("height"), right)
    findings.loglik(". - x - y - day", loglik(". - x - y - day"), right)

verdict(findings.is_bug, findings.seen)
