"""`factor(state, levels = c("36", "48", "01", "06"))` is now right for a CSV file's path. But after `cholla_read()`
of the same file, R still drops all rows of 01 and 06 as if they had gaps, and fits the other half (P97, N60).

`read_evident` gives numbers "if nothing is lost by that", but does not look at `padded` (clients/r/R/cells.R:75).
"""

import pandas as pd
from _maps_common import Dense, Findings, agrees, node, r, survey
from verdict import verdict

CODE = 'cholla_likelihood(value ~ factor(state, levels = c("36", "48", "01", "06")), {})(p)'.format
table, findings = survey(60).assign(state=["01", "06", "36", "48"] * 15), Findings()
right = Dense(table, design=pd.get_dummies(table.state)).loglik
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    table.to_parquet(folder / "data.parquet")
    assert agrees(r(folder, CODE('"data.parquet"')), right), "the control"
    findings.loglik("cholla_read", r(folder, CODE('cholla_read("data.csv")')), right)
verdict(findings.is_bug, findings.seen)
