"""Python drops the arithmetic on the left of a formula: `observed - forecast ~ 1` fits `observed`, and `value**2 ~ 1` fits `value`."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict

accept_refusals("arithmetic on the left")

findings, table = Findings(is_sound=False), survey(120).assign(forecast=1 + np.random.default_rng(1).random(120))
table["observed"] = table.value + table.forecast
with node() as folder:
    table.to_csv(folder / "d.csv", index=False)
    findings.loglik("control, R", r(folder, 'logLik(cholla(observed - forecast ~ 1, "d.csv", fixed = p))'), Dense(table).loglik)
    for left in "I(observed - forecast)", "observed - forecast", "log(observed) - log(forecast)", "value**2":
        right = Dense(table.assign(value=eval(left, {"I": lambda it: it, "log": np.log}, dict(table.items())))).loglik
        findings.loglik(left, unless_refused(lambda: cholla.Model(folder / "d.csv", f"{left} ~ 1").loglik(PARAMETERS)), right)
    # R does the converse in `coords`: what is taken out stays in.
    table[["x", "y", "value"]].to_csv(folder / "three.csv", index=False)
    findings.loglik("R, coords = ~ . - value", r(folder, 'logLik(cholla(value ~ 1, "three.csv", coords = ~ . - value, fixed = p))'), Dense(table).loglik)
verdict(findings.is_bug, findings.seen)
