"""Integers wrap round inside one step of a formula, if that step returns doubles."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, node, survey, unless_refused
from verdict import verdict

rng, findings = np.random.default_rng(1), Findings(is_sound=True)
table = survey(120).assign(people=rng.integers(10**5, 10**7, 120), seconds=1_700_000_000 + rng.integers(0, 10**7, 120))
real = table.astype(float)
with node():
    for term in ["I(people**3 / 1e18)", "people.pipe(lambda s: s**3 / 1e18)", "I([v**3 / 1e18 for v in people.values])", "scale(seconds, center=False)",
                 "people.pipe(lambda s: (s**3).transform('log'))", "people.pipe(lambda s: s**3 // 10**18)"]:
        found = unless_refused(lambda: cholla.Model(table, f"value ~ {term}").loglik(PARAMETERS))
        findings.loglik(term, found, cholla.Model(real, f"value ~ {term}").loglik(PARAMETERS))
verdict(findings.is_bug, findings.seen)
