"""A CSV file has times of day such as "0730". R's `I(clock >= "0700" & clock < "1900")` compares "730" with "1900" by
its letters, and fits another term in silence (P97, N60). From Parquet it is right. `is.element(state, c("06", "36"))`
misses "06" too.

`needs_its_zeros` looks only at `EQUALS`, which has neither the orders nor `is.element` (clients/r/R/digits.R:4, 42).
"""

import numpy as np
from _maps_common import Dense, Findings, accept_refusals, agrees, node, r, survey
from verdict import verdict

accept_refusals("zeros")
table = survey(72).assign(clock=[f"{hour:02}30" for hour in range(24)] * 3, state=["01", "06", "36"] * 24)
findings = Findings(False)
TERMS = {
    'I(clock >= "0700" & clock < "1900")': table.clock.between("0700", "1900"),
    'is.element(state, c("06", "36"))': table.state != "01",
}
with node() as folder:
    table.to_csv(folder / "data.csv", index=False, quoting=2)
    table.to_parquet(folder / "data.parquet")
    for term, column in TERMS.items():
        right = Dense(table, design=np.c_[np.ones(72), column]).loglik
        assert agrees(r(folder, f'cholla_likelihood(value ~ {term}, "data.parquet")(p)'), right), "the control"
        findings.loglik(term, r(folder, f'cholla_likelihood(value ~ {term}, "data.csv")(p)'), right)
verdict(findings.is_bug, findings.seen)
