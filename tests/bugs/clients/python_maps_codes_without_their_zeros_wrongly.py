"""The data has codes such as "06" as text, and the file of new sites has lost their zeros. With `code.isin([...])`,
Python maps those sites as of another code, in silence (P97, N61). 7c9f1440 refuses this in R only.

An operand's unknown text passes as it is (clients/python/src/cholla/cells.py:140).
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, survey, unless_refused
from verdict import verdict

accept_refusals("code")
table, findings = survey(60).assign(code=["01", "06", "36"] * 20), Findings(False)
design = np.c_[np.ones(60), table.code != "01"]
table["value"] += 5 * design[:, 1]
right = Dense(table, design=design).predict(table, design)[0]
with node() as folder:
    table.to_csv(folder / "with.csv", index=False)
    table.astype({"code": int}).to_csv(folder / "without.csv", index=False)
    model = cholla.Model(table, 'value ~ I(code.isin(["06", "36"]))')
    assert np.allclose(model.predict(PARAMETERS, folder / "with.csv").mean, right), "the control"
    findings.means(
        "without zeros", unless_refused(lambda: model.predict(PARAMETERS, folder / "without.csv").mean), right
    )
verdict(findings.is_bug, findings.seen)
