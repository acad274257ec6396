"""`grade > 1` on a factor is NA in R. Those rows were dropped as gaps, or else "no row is complete" (P97).

`cholla_read()` gives such a factor for ordered numbers, whose order Parquet does not keep. The refusal must name the
cause, and both of its remedies must work, at new sites too.
"""

import numpy as np
import pandas as pd
from _maps_common import Dense, Findings, accept_refusals, node, r, survey
from verdict import verdict

accept_refusals("computes with a factor, in `grade`")
findings, ranks = Findings(), np.arange(60) % 3
table = survey(60).assign(grade=pd.Categorical.from_codes(ranks, [1, 2, 3], ordered=True))
design = np.c_[np.ones(60), ranks > 0]
MEANS = 'data <- cholla_read("data.parquet"); {}; predict(cholla(value ~ I({} > 1), data, fixed = p), data)$mean'
with node() as folder:
    table.to_parquet(folder / "data.parquet")
    for change, operand in (
        ("NULL", "as.numeric(as.character(grade))"),
        ("data$grade <- ordered(data$grade, 1:3)", "grade"),
    ):
        found = r(folder, MEANS.format(change, operand))
        findings.means(operand, found, Dense(table, design=design).predict(table, design)[0])
    for term in "ifelse(x > 525e3, grade * 2, y)", "I(grade > 1)", "I(ordered(grade) > 1 & grade + 1 > 2)":
        found = r(folder, f'cholla_likelihood(value ~ {term}, cholla_read("data.parquet"))(p)')
        findings.refusal(term, found)
        # The other terms leave no row, which is refused in other words.
        if findings.is_bug:
            break
verdict(findings.is_bug, findings.seen)
