"""Python fits `(height + slope) * height` without the square, and refuses `height * (height + slope)` for that reason.

`_refuse_bare_arithmetic` (clients/python/src/cholla/terms.py:174) forgets a product at any `+`, and since 51e47fb2 also
after a sum in brackets: `(slope + height) * height` was refused before (N61).
"""

import cholla
import numpy as np
from _maps_common import Findings, accept_refusals, node, survey, unless_refused
from verdict import verdict


def terms(formula):
    return unless_refused(lambda: cholla.Model(table, f"value ~ {formula}").coefficient_names)


table, findings = survey(60).assign(height=np.arange(60.0), slope=np.sin(np.arange(60))), Findings()
accept_refusals("makes no square")
with node():
    assert terms("height * (height + slope)") is None
    assert len(terms("height * (x + height:slope)")) == 5
    for formula in "(slope + height) * height", "height * (slope + height)", "height * (x + y) * height":
        findings.note(found := terms(formula), f"{formula}: {found or 'refused'}")

verdict(findings.is_bug, findings.seen)
