"""In Python, `log(PM2.5) ~ .` makes PM2.5 a covariate of its own logarithm, so a validation is all but perfect.

`Formula` (clients/python/src/cholla/terms.py:78) leaves it to formulaic to take the response out of the dot. That
misses a name with a point, and whatever `scale` or `center` is called on. R leaves them out (P97).
"""

import cholla
import numpy as np
from _maps_common import Findings, node, survey
from verdict import verdict


def fitted(name, left):
    model = cholla.Model(table.rename(columns={"value": name}), f"{left} ~ . - x - y")
    return model.coefficient_names, model.fit().validate().scores()["rmse"]


table, findings = survey(60).assign(height=np.arange(60), value=lambda it: it.value + 10), Findings()
with node():
    right, error = fitted("PM25", "log(PM25)")
    assert right == ["intercept", "height"]
    findings.note(False, f"log(PM25): RMSE {error:.2g}")
    terms, error = fitted("PM2.5", "log(PM2.5)")
    findings.note(terms != right, f"log(PM2.5): {terms}, RMSE {error:.2g}")
    terms = cholla.Model(table, "scale(value) ~ . - x - y").coefficient_names
    findings.note(terms != right, f"scale(value): {terms}")

verdict(findings.is_bug, findings.seen)
