"""A sheet's column has numbers, and one cell that is the text `8,589`. Through `cholla_read()`, that is fitted as 8589
even under `decimal = "comma"`: the stored numbers come back as text, and vote for the point (P97).
"""

import numpy as np
from _maps_common import Dense, Findings, agrees, node, r, survey
from verdict import verdict


def loglik(data):
    return r(folder, f'cholla_likelihood(value ~ height, {data}, reading = list(decimal = "comma"))(p)')


findings = Findings()
with node() as folder:
    table = survey(60).assign(height=np.random.default_rng(1).uniform(1, 9, 60).round(3))
    table.loc[3, "height"] = 8.589
    right = Dense(table, design=np.c_[np.ones(60), table.height]).loglik
    table = table.astype({"height": object})
    table.loc[3, "height"] = "8,589"
    table.to_excel(folder / "data.xlsx", index=False)
    assert agrees(loglik('"data.xlsx"'), right)
    findings.loglik("through cholla_read()", loglik('cholla_read("data.xlsx")'), right)
verdict(findings.is_bug, findings.seen)
