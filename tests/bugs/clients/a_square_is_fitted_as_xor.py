"""Python fits `I(height^2)` as `height` XOR 2 if the column has whole numbers. For doubles that is refused."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict

accept_refusals("Cannot perform 'xor'", "no power in Python")

findings, table = Findings(is_sound=False), survey(120).assign(height=np.random.default_rng(1).integers(0, 40, 120))
table["value"] += 0.002 * (table.height - 20) ** 2
right = Dense(table, design=np.vander(table.height, 3)).loglik
with node() as folder:
    table.to_csv(folder / "whole.csv", index=False)
    table.astype(float).to_csv(folder / "doubles.csv", index=False)
    loglik = lambda file, square: unless_refused(lambda: cholla.Model(folder / file, f"value ~ height + I({square})").loglik(PARAMETERS))
    findings.loglik("control, **", loglik("whole.csv", "height**2"), right)
    findings.loglik("control, R", r(folder, 'logLik(cholla(value ~ height + I(height^2), "whole.csv", fixed = p))'), right)
    findings.loglik("control, written 7.0", loglik("doubles.csv", "height^2"), right)
    findings.loglik("written 7", loglik("whole.csv", "height^2"), right)
verdict(findings.is_bug, findings.seen)
