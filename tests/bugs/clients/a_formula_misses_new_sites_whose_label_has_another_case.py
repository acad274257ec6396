"""The data has `urban`, the mean has `I(kind == "urban")`, and the file of new sites has `Urban`. Python and R silently
map those sites as rural. They refuse the same two spellings within the data's file, and at new sites if `kind` is a
factor or has effects.

It breaks N59 (a label in two spellings is refused until an option settles it) and N61.

The cause: new labels of a formula's operand may be unknown, but are not looked at for near misses. Python's
`matched` (cells.py) passes `may_be_new` only for effects, and R's `of_new_sites` (cells.R) only for the uses "group"
and "text".

A right program refuses, as it does for effects. In the control, the new sites have `urban`.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, sites, survey, unless_refused
from verdict import verdict

table, cells = survey(180).assign(kind=np.tile(["urban", "traffic", "rural"], 60)), sites(5, 2)
table["value"] += 2 * (is_urban := table["kind"] == "urban")
right, _ = Dense(table, design=np.column_stack([np.ones(180), is_urban])).predict(cells, np.ones((5, 2)))
accept_refusals("is spelt nearly")

findings = Findings(is_sound=False)
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    model = cholla.Model(folder / "data.csv", 'value ~ I(kind == "urban")')

    def means(label):
        cells.assign(kind=label).to_csv(folder / "cells.csv", index=False)
        in_r = r(folder, 'predict(cholla(value ~ I(kind == "urban"), "data.csv", fixed = p), "cells.csv")$mean')
        return {"Python": unless_refused(lambda: model.predict(PARAMETERS, folder / "cells.csv").mean), "R": in_r}

    assert all(np.abs(found - right).max() < 1e-4 for found in means("urban").values()), "the control"
    for client, found in means("Urban").items():
        findings.means(client, found, right)
verdict(findings.is_bug, findings.seen)
