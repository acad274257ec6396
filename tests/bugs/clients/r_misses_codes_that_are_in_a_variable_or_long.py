"""R's `code %in% wanted` still misses a CSV file's 01, in silence, if `wanted <- c("01", "10")` is a variable (P97).
And `serial == "9007199254740992"` is also true of ...993, though data.md says that such doubles are refused.

`has_padded` (digits.R:27) sees only literals. Since 807ffdf2, `refuse_lost_digits` (digits.R:19) takes text for a
number of another size.
"""

import numpy as np
from _maps_common import Dense, Findings, accept_refusals, agrees, node, r, survey
from verdict import verdict


def loglik(term):
    return r(folder, f'wanted <- c("01", "10"); cholla_likelihood(value ~ I({term}), "data.csv")(p)')


accept_refusals("has leading zeros", "has lost digits")
table = survey(90).assign(code=["01", "02", "10"] * 30, serial=[2**53 + 1, 2**53, 2**53 + 108] * 30)
right, findings = Dense(table, design=np.c_[np.ones(90), table.code == "02"]).loglik, Findings(False)
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    assert agrees(loglik('code %in% c("01", "10")'), right), "the control"
    for term in "code %in% wanted", f'serial == "{2**53}"':
        findings.loglik(term, loglik(term), right)
verdict(findings.is_bug, findings.seen)
