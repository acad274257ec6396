"""Python refuses bit masks such as `C(qa & 3)`, and labels such as `np.where(code > 2, code, "other")`."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, node, survey, unless_refused
from verdict import verdict

rng, findings = np.random.default_rng(1), Findings(is_sound=True)
table = survey(120).assign(qa=rng.integers(0, 256, 120), code=rng.integers(1, 6, 120))
with node():
    for term in ["C(qa % 4)", "C(qa & 3)", "I(qa & 3)", "I((qa & 4) > 0)", "C(code | 1)", "C(qa & code)", 'C(np.where(code > 2, code, "other"))']:
        found = unless_refused(lambda: cholla.Model(table, f"value ~ {term}").loglik(PARAMETERS))
        ready = table.assign(it=eval(term[1:], {"np": np}, dict(table.items())))
        findings.loglik(term, found, cholla.Model(ready, f"value ~ {term[0]}(it)").loglik(PARAMETERS))
verdict(findings.is_bug, findings.seen)
