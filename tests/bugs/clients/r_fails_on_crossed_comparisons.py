"""In R, `value ~ (soil == "clay") * (height > 30)` ends with a parser's error, "unexpected '>'". `lm` takes it.

`new_model` (clients/r/R/model.R:27) parses the terms' labels again, which lack their brackets. That came with 6571e242.
"""

import numpy as np
from _maps_common import Dense, Findings, agrees, node, r, survey
from verdict import verdict


def loglik(terms):
    call = f'cholla_likelihood(value ~ {terms}, read.csv("sites.csv"))(p)'
    return r(folder, f'tryCatch({call}, error = function(it) if (!grepl("unexpected", conditionMessage(it))) stop(it))')


table, findings = survey(60).assign(height=range(60), soil=["clay", "sand"] * 30), Findings()
with node() as folder:
    table.to_csv(folder / "sites.csv", index=False)
    clay, high = table.soil == "clay", table.height > 30
    right = Dense(table, design=np.column_stack([np.ones(60), clay, high, clay & high])).loglik
    assert agrees(loglik('I(soil == "clay") * I(height > 30)'), right)
    findings.loglik("without I()", loglik('(soil == "clay") * (height > 30)'), right)

verdict(findings.is_bug, findings.seen)
