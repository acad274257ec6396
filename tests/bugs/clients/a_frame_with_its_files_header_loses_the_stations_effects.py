"""A file's header has `Station`, and the model `(1|station)`, which finds it. As new sites, that same file gets its
stations' effects. Read into a frame first, by `pandas.read_csv` or `read.csv`, it silently gets none: every site is
a new level. A covariate in such a frame is refused.

It breaks P83 and P97 (files and frames mean the same), and P90.

The cause: only a file's names match in any case, and a column of effects that is not found is taken to be left out
on purpose (`Data._new_sites` in Python, `for_new_sites` in R).

A right program finds the column, or refuses a name that differs only in its case. In the control, the new sites are
the file.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict

stations = survey(30).assign(Station=[f"S{nth}" for nth in range(30)])
stations["value"] += 2 * np.random.default_rng(3).standard_normal(30)
table, parameters = stations.loc[stations.index.repeat(4)], PARAMETERS | {"effect_variance": 4}
table = table.assign(value=table["value"] + 0.1 * np.random.default_rng(4).standard_normal(120))
IN_R = 'predict(cholla(value ~ (1 | station), "data.csv", fixed = c(p, effect_variance = 4)), %s)$mean'
accept_refusals("Station")

findings = Findings(is_sound=False)
with node() as folder:
    table.to_csv(data := folder / "data.csv", index=False)
    model = cholla.Model(data, "value ~ (1|station)")
    right = model.predict(parameters, data).mean
    assert np.abs(right - table["value"]).max() < 0.5, "the control"
    assert np.abs(r(folder, IN_R % '"data.csv"') - right).max() < 1e-4, "the control"
    findings.means("Python", unless_refused(lambda: model.predict(parameters, pd.read_csv(data)).mean), right)
    findings.means("R", r(folder, IN_R % 'read.csv("data.csv")'), right)
verdict(findings.is_bug, findings.seen)
