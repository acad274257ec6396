"""Python saves a fit of `value ~ . - remark`, or of `. - geometry`, and then refuses to load it: "there is no column
'remark', so the formula cannot take it out" (P86). 555d46dc loads it.

The file holds only the used columns, and loading parses the formula again, with the check for a misspelt name
(clients/python/src/cholla/terms.py:95, from saving.py:107).
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, accept_refusals, node, survey, unless_refused
from verdict import verdict


def means(formula):
    cholla.Model(table, formula).fit(fixed=PARAMETERS).save(folder / "fit.cholla")
    return unless_refused(lambda: cholla.load(folder / "fit.cholla").predict(table).mean)


accept_refusals("cannot take it out")
table, findings = survey(60).assign(height=np.arange(60.0), remark="checked"), Findings()
with node() as folder:
    right = cholla.Model(table, "value ~ . - remark").predict(PARAMETERS, table).mean
    plain = cholla.Model(table, "value ~ height").predict(PARAMETERS, table).mean
    assert np.allclose(means("value ~ height"), plain), "the control"
    findings.means("loaded", means("value ~ . - remark"), right)
verdict(findings.is_bug, findings.seen)
