"""`(a + b) * (b + c)` is refused as a square, though the same model passes if its terms are written out.

`_refuse_bare_arithmetic` (clients/python/src/cholla/terms.py) passes over brackets, so it sees `b * b`. 555d46dc
answered, and the changelog names only `height * height`.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, accept_refusals, agrees, node, survey, unless_refused
from verdict import verdict


def loglik(terms):
    return unless_refused(lambda: cholla.Model(table, f"value ~ {terms}").loglik(PARAMETERS))


table, findings = survey(100), Findings()
table[["a", "b", "c"]] = np.random.default_rng(0).random((100, 3))
accept_refusals("makes no square")
with node():
    right = loglik("a + b + c + a:b + a:c + b:c")
    assert agrees(loglik("(b + a) * (b + c)"), right)
    findings.loglik("(a + b) * (b + c)", loglik("(a + b) * (b + c)"), right)

verdict(findings.is_bug, findings.seen)
