"""One file and one formula with a dot give two log-likelihoods in Python and R (P97; data.md: unused columns may hold
anything).

- Python makes a trend of the nameless row numbers that `to_csv` and `write.csv` add (terms.py:73). R leaves them out.
- R drops the rows that have a gap in a column which the formula takes out (model.R, `model.frame`). Python keeps them.
"""

import cholla
from _maps_common import PARAMETERS, Dense, Findings, agrees, node, r, survey
from verdict import verdict


def logliks(remarks, index):
    table.assign(remark=remarks).to_csv(folder / "sites.csv", index=index)
    formula = "value ~ . - x - y - remark"
    in_python = cholla.Model(folder / "sites.csv", formula).loglik(PARAMETERS)
    return in_python, r(folder, f'cholla_likelihood({formula}, "sites.csv")(p)')


table, findings = survey(60).assign(height=lambda it: it.index % 7), Findings()
with node() as folder:
    right = Dense(table, design=table.assign(one=1)[["one", "height"]]).loglik
    assert all(agrees(it, right) for it in logliks(["moved", "new", "old"] * 20, False))
    findings.loglik("Python, with row numbers", logliks(["moved", "new", "old"] * 20, True)[0], right)
    findings.loglik("R, with empty remarks", logliks(["moved", "new", None] * 20, False)[1], right)

verdict(findings.is_bug, findings.seen)
