"""`value ~ . - x - y - raw_value`, where the column is `value_raw`, keeps the value's own copy as a covariate. R
refused that at 1503f7b6, as `lm` does. Now it answers, with only R's inner warning on a 'varlist', and Python says
nothing.

`without_subtracted` (clients/r/R/formulas.R:16) drops the name before anything looks for it.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, agrees, node, r, survey, unless_refused
from verdict import verdict


def logliks(name):
    formula = f"value ~ . - x - y - {name}"
    return {
        "Python": unless_refused(lambda: cholla.Model(folder / "sites.csv", formula).loglik(PARAMETERS)),
        "R": r(folder, f'cholla_likelihood({formula}, "sites.csv")(p)'),
    }


accept_refusals("raw_value")
table, findings = survey(90), Findings()
with node() as folder:
    table.assign(value_raw=1.1 * table.value + np.sin(table.index) / 100).to_csv(folder / "sites.csv", index=False)
    assert all(agrees(it, Dense(table).loglik) for it in logliks("value_raw").values())
    for door, found in logliks("raw_value").items():
        findings.refusal(door, found)
verdict(findings.is_bug, findings.seen)
