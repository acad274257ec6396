"""The data has codes such as 01, and the file of new sites has lost their zeros, as after a spreadsheet. With
`code %in% c("01", "10")`, R maps those sites as of another code, in silence (P97). The same file as a frame is mapped
rightly, and with `factor(code)` it is refused.

An operand's text may be new at new sites, even if it is one of the data's labels but for its zeros.
"""

import numpy as np
from _maps_common import Dense, Findings, accept_refusals, node, r, survey
from verdict import verdict


def means(new):
    return r(folder, f'predict(cholla(value ~ I(code %in% c("01", "10")), "data.csv", fixed = p), {new})$mean')


accept_refusals("code")
table, findings = survey(60).assign(code=["01", "02", "10"] * 20), Findings(False)
design = np.c_[np.ones(60), table.code != "02"]
table["value"] += 5 * design[:, 1]
right = Dense(table, design=design).predict(table, design)[0]
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    table.astype({"code": int}).to_csv(folder / "new.csv", index=False)
    assert np.allclose(means('read.csv("new.csv")'), right), "the control"
    assert np.allclose(means('"data.csv"'), right), "the control with zeros"
    findings.means("from the file", means('"new.csv"'), right)
verdict(findings.is_bug, findings.seen)
