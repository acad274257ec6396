"""A CSV file has states such as "06", as the EPA writes. Python's `I(state.isin(["06", "36"]))` matches no "06", in
silence, where R fits the same file rightly (P97, N60). So does `state.astype(str)`, and `site.astype(str).str[:2]`.

The column becomes integers (clients/python/src/cholla/cells.py:73). R's `needs_its_zeros` has no twin in Python.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, agrees, node, survey, unless_refused
from verdict import verdict

accept_refusals("zeros")
table, findings = survey(60).assign(state=["01", "06", "36"] * 20, urban=[0, 0, 0, 1] * 15), Findings(False)
TERMS = {
    'I(state.isin(["06", "36"]) | (urban == 1))': (table.state != "01") | (table.urban == 1),
    'I(state.astype(str).isin(["06", "36"]))': table.state != "01",
    'np.where(state == "06", 0, urban)': np.where(table.state == "06", 0, table.urban),
    'I((state == "06") * urban)': (table.state == "06") * table.urban,
    'state.map(lambda it: it == "06")': table.state == "06",
    'state.map({"01": 1, "06": 5, "36": 2})': table.state.map({"01": 1, "06": 5, "36": 2}),
}
with node() as folder:
    table.to_csv(folder / "data.csv", index=False, quoting=2)
    table.to_parquet(folder / "data.parquet")
    for term, column in TERMS.items():
        right = Dense(table, design=np.c_[np.ones(60), column]).loglik
        assert agrees(cholla.Model(folder / "data.parquet", f"value ~ {term}").loglik(PARAMETERS), right), "the control"
        findings.loglik(
            term,
            unless_refused(lambda term=term: cholla.Model(folder / "data.csv", f"value ~ {term}").loglik(PARAMETERS)),
            right,
        )
verdict(findings.is_bug, findings.seen)
