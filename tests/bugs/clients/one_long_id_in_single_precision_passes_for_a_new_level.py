"""The data's ids have nine digits and lie close together. A new site has one of them, but its file was written from a
column in single precision, so 360610135 has become 360610144. It passes for a new level, and loses its effect (N59).

A right program matches or refuses it. But a new id may have those very digits. In the control the id is not rounded.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, accept_refusals, node, sites, survey, unless_refused
from verdict import verdict

parameters, ids = PARAMETERS | {"effect_variance": 9.0}, 360610135 + 7 * np.arange(30)
table = survey(180).assign(group=np.resize(ids, 180))
table["value"] += 5 * (table["group"] == ids[0])

accept_refusals("how its number is written")
findings = Findings(is_sound=False)
with node() as folder:
    model = cholla.Model(table, effects="group")

    def mean(label):
        sites(1, 2).assign(group=label).to_csv(folder / "cells.csv", index=False)
        return np.array(model.predict(parameters, folder / "cells.csv").mean)

    right = mean(ids[0])
    assert right - mean(1) > 3, "the control"
    findings.means("the rounded id", unless_refused(lambda: mean(int(np.float32(ids[0])))), right)
verdict(findings.is_bug, findings.seen)
