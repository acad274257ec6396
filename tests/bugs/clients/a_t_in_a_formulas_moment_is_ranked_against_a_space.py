"""A file has `2024-03-14 13:00:00 +01:00`, as the EEA writes, and a formula only compares that with
"2024-03-14T12:00:00+01:00". Python and R rank the space against the `T`, so all that day counts as earlier (P97;
data.md: "Dates in text are dates to a formula that only compares them"). With plain "2024-03-14T12:00:00" Python is
right and R wrong.

Only the first ten characters must be alike (comparisons.py:39, dates.R:44), and `is_plain_moment` (dates.R:8) lacks
the `T`.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, agrees, node, r, survey, unless_refused
from verdict import verdict

accept_refusals("as text")
table, findings = survey(96).assign(at=pd.date_range("2024-03-13", periods=96, freq="h")), Findings(False)
design = np.c_[np.ones(96), table["at"] >= "2024-03-14 12:00"]
table["value"] += 5 * design[:, 1]
right = Dense(table, design=design).loglik


def logliks(moment):
    formula = f'value ~ I(at >= "{moment}")'
    return {
        "Python": unless_refused(lambda: cholla.Model(folder / "data.csv", formula).loglik(PARAMETERS)),
        "R": r(folder, f'cholla_likelihood({formula}, "data.csv")(p)'),
    }


with node() as folder:
    table.to_csv(folder / "data.csv", index=False, date_format="%Y-%m-%d %H:%M:%S +01:00")
    assert all(agrees(it, right) for it in logliks("2024-03-14 12:00:00").values()), "the control"
    for moment in ("2024-03-14T12:00:00", "2024-03-14T12:00:00+01:00"):
        for door, found in logliks(moment).items():
            findings.loglik(f"{door}, {moment}", found, right)
    # Several offsets, as in OpenAQ's local times, stay text even beside a plain moment.
    offsets = ["-08:00"] + ["-07:00"] * 95
    table.assign(at=table["at"].dt.strftime("%FT%T") + offsets).to_csv(folder / "data.csv", index=False)
    for door, found in logliks("2024-03-14 12:00:00").items():
        findings.loglik(f"{door}, two offsets", found, right)
verdict(findings.is_bug, findings.seen)
