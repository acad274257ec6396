"""data.md: "A fit on dates is refused for times that are numbers, and the reverse." The shell and R do so. In Python,
maps.md's `Model(new, ...).predict(fit.parameters, sites)` takes a range in days for one in hours, in silence.

`Model._labelled` (clients/python/src/cholla/model.py:705) gives the parameters their levels, but not their kind of
times. P97.
"""

import cholla
import pandas as pd
from _maps_common import PARAMETERS, Findings, accept_refusals, node, sites, survey, unless_refused
from verdict import verdict


def dated(rows):
    return rows.assign(time=pd.Timestamp("2024-01-01") + pd.to_timedelta(rows.time, "h"))


def means(rows, new):
    return unless_refused(lambda: cholla.Model(rows, covariance="spacetime").predict(fit.parameters, new).mean)


table, new, findings = (
    survey(90).assign(time=lambda it: it.index % 9 * 24),
    sites(20, 2).assign(time=48),
    Findings(is_sound=False),
)
accept_refusals("dates")
with node():
    fit = cholla.Model(dated(table), covariance="spacetime").fit(fixed=PARAMETERS | {"time_range": 20})
    right = fit.predict(dated(new)).mean
    assert abs(means(dated(table), dated(new)) - right).max() < 1e-6
    findings.means("the same rows in hours", means(table, new), right)

verdict(findings.is_bug, findings.seen)
