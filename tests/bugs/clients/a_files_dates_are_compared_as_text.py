"""A before-and-after term, `I(day >= "2024-02-15")`, compares letters if the file's dates are `31.01.2024` or
`1/31/2024`, even with `dates` said. Python and R then fit another model in silence. Python is right once `day` is also
the time.

An operand that is no number becomes labels (crates/table/src/meaning/mod.rs:124; cells.py:166; cells.R:135). P97, N60.
"""

import cholla
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, agrees, node, r, survey
from verdict import verdict

FORMULA = 'value ~ I(day >= "2024-02-15")'


def logliks(spelling, order):
    table.to_csv(folder / "sites.csv", index=False, date_format=spelling)
    return {
        "Python": cholla.Model(folder / "sites.csv", FORMULA, reading={"dates": order}).loglik(PARAMETERS),
        "R": r(folder, f'cholla_likelihood({FORMULA}, "sites.csv", reading = list(dates = "{order}"))(p)'),
    }


table, findings = survey(90).assign(day=pd.date_range("2024-01-01", periods=90)), Findings()
with node() as folder:
    right = Dense(table, design=table.assign(one=1, after=table.day >= "2024-02-15")[["one", "after"]]).loglik
    assert all(agrees(it, right) for it in logliks("%Y-%m-%d", "ymd").values())
    for spelling, order in ("%d.%m.%Y", "dmy"), ("%-m/%-d/%Y", "mdy"):
        for door, found in logliks(spelling, order).items():
            findings.loglik(f"{door}, {order}", found, right)

verdict(findings.is_bug, findings.seen)
