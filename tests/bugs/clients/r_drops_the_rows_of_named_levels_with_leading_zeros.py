"""With `factor(state, levels = c("36", "48", "01", "06"))`, spelt as the CSV file does, R drops all rows of 01 and 06
as if they had gaps, and fits the other half (P97, N60). And `I(state == "06" | state == "36")` is refused as "used
both as text and as numbers", which it is not.

The use "levels" makes the codes numbers (clients/r/R/cells.R:149), and `needs_its_zeros` is asked only for operands
(cells.R:38). It counts a comparison with "36" as one with a number (digits.R:41).
"""

import numpy as np
import pandas as pd
from _maps_common import Dense, Findings, accept_refusals, agrees, node, r, survey
from verdict import verdict

accept_refusals("leading zeros")
table, findings = survey(60).assign(state=["01", "06", "36", "48"] * 15), Findings()
TERMS = {
    'factor(state, levels = c("36", "48", "01", "06"))': pd.get_dummies(table.state),
    'I(state == "06" | state == "36")': np.c_[np.ones(60), table.state.isin(["06", "36"])],
}
with node() as folder:
    table.to_csv(folder / "data.csv", index=False, quoting=2)
    table.to_parquet(folder / "data.parquet")
    for term, design in TERMS.items():
        right = Dense(table, design=design).loglik
        assert agrees(r(folder, f'cholla_likelihood(value ~ {term}, "data.parquet")(p)'), right), "the control"
        findings.loglik(term, r(folder, f'cholla_likelihood(value ~ {term}, "data.csv")(p)'), right)
verdict(findings.is_bug, findings.seen)
