"""Dates as a term are a factor in every file and in Python, but were a trend in a frame of R. It must say which."""

import numpy as np
from _maps_common import Dense, Findings, accept_refusals, node, r, survey
from verdict import verdict

accept_refusals("may be levels or a trend")


def loglik(term):
    return r(folder, f'cholla_likelihood(value ~ {term}, transform(read.csv("data.csv"), day = as.Date(day)))(p)')


findings, days = Findings(), np.arange(60) % 3
with node() as folder:
    survey(60).assign(day=[f"2024-01-0{1 + it}" for it in days]).to_csv(folder / "data.csv", index=False)
    findings.loglik("a factor", loglik("factor(day)"), Dense(survey(60), design=np.eye(3)[days]).loglik)
    findings.loglik("a trend", loglik("as.numeric(day)"), Dense(survey(60), design=np.vander(days, 2)).loglik)
    findings.refusal("bare", loglik("day"))
verdict(findings.is_bug, findings.seen)
