"""`np.where(late, "2024", "2023")` on a CSV file's column of 0 and 1, or of True and False, gives "2024" in every
row, so the term leaves the model in silence (P5, P97). And `month.astype(str).isin(["12", "1", "2"])` now misses a
file's 01 and 02. f8a83122 is right in all three.

Text of digits among a call's other arguments makes the column text, whatever the call
(clients/python/src/cholla/codes.py:19), and "0" is true. Nothing asks whether a sought "1" is the file's "01" but for
its zeros.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, agrees, node, survey, unless_refused
from verdict import verdict


def loglik(term):
    return unless_refused(lambda: cholla.Model(folder / "data.csv", f"value ~ {term}").loglik(PARAMETERS))


accept_refusals("zeros")
table, findings = (
    survey(60).assign(late=[1, 1, 0, 0, 1] * 12, month=["01", "02", "06", "07", "12"] * 12),
    Findings(False),
)
table = table.assign(value=table.value + 5 * table.late, flag=table.late == 1)
right = Dense(table, design=np.c_[np.ones(60), table.late]).loglik
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    assert agrees(loglik('np.where(late, "after", "before")'), right), "the control"
    for term in (
        'np.where(late, "2024", "2023")',
        'C(np.where(flag, "1", "0"))',
        'I(month.astype(str).isin(["12", "1", "2"]))',
    ):
        findings.loglik(term, loglik(term), right)
verdict(findings.is_bug, findings.seen)
