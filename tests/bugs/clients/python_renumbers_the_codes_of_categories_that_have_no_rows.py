"""Python renumbers the codes of categories that have no rows.

With `I(grade.cat.codes)` and an unused category, the codes 0, 1, 3, 4 became 0, 1, 2, 3.

A right program gives the dense answer.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, agrees, node, survey, unless_refused
from verdict import verdict

GRADES = ["lane", "street", "road", "trunk", "motorway"]


def logliks(codes):
    """What the formula gives, and what is right."""
    table = survey(200).assign(grade=pd.Categorical.from_codes(codes := np.resize(codes, 200), GRADES, ordered=True))
    table["value"] += 0.3 * codes
    found = unless_refused(lambda: cholla.Model(table, "value ~ I(grade.cat.codes)").loglik(PARAMETERS))
    return found, Dense(table, design=np.vander(codes, 2)).loglik


accept_refusals("cat.codes")
findings = Findings(is_sound=False)
with node():
    assert agrees(*logliks([0, 1, 2, 3, 4])), "the control"
    findings.loglik("without a `road`", *logliks([0, 1, 3, 4]))
verdict(findings.is_bug, findings.seen)
