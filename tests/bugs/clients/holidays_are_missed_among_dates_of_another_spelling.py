"""A file has dates such as 03/15/2024, as the EPA's daily data does. `day %in% holidays` in R, even with `as.Date`,
and `day.isin([...])` in Python match none of them, in silence if the term has another part. `==` is right (P97;
data.md: "Dates in text are dates to a formula that only compares them").

Neither counts as a comparison (clients/r/R/dates.R:14, clients/python/src/cholla/comparisons.py:15).
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, agrees, node, r, survey, unless_refused
from verdict import verdict


def logliks(in_python, in_r):
    formula = "value ~ I(({}) | (weekend == 1))".format
    return {
        "Python": unless_refused(lambda: cholla.Model(folder / "data.csv", formula(in_python)).loglik(PARAMETERS)),
        "R": r(folder, f'cholla_likelihood({formula(in_r)}, "data.csv")(p)'),
    }


accept_refusals("as text")
table, findings = survey(100).assign(day=pd.date_range("2024-03-11", periods=10).repeat(10)), Findings(False)
table["weekend"] = (table.day.dt.weekday > 4) + 0
design = np.c_[np.ones(100), (table.day == "2024-03-15") | table.weekend]
table["value"] += 5 * design[:, 1]
right = Dense(table, design=design).loglik
with node() as folder:
    table.to_csv(folder / "data.csv", index=False, date_format="%m/%d/%Y")
    assert all(agrees(it, right) for it in logliks(*['day == "2024-03-15"'] * 2).values()), "the control"
    for door, found in logliks('day.isin(["2024-03-15"])', 'day %in% as.Date("2024-03-15")').items():
        findings.loglik(door, found, right)
verdict(findings.is_bug, findings.seen)
