"""Under `options(OutDec = ",")`, `simulate()` fails for a fit whose `knots` or `centre` is not whole: "invalid value
'45,5' for '--knots'". Fits, maps and validations work.

It breaks models.md (all its models have simulation).

The cause: `simulate.cholla` writes those flags by `paste`, and not by `exact`.

A right program gives the same draws. In the control, the option is left alone.
"""

import numpy as np
from _maps_common import Findings, node, r, survey
from verdict import verdict

CODE = """
options(OutDec = "%s")
fit <- cholla(value ~ h, "data.csv", slopes = ~ h, knots = 20000.5, fixed = c(p, slope_variance = 0.2))
tryCatch(simulate(fit, seed = 1)$sim_1, error = function(error) NULL)
"""

findings = Findings(is_sound=True)
with node() as folder:
    survey(100).assign(h=np.random.default_rng(1).standard_normal(100)).to_csv(folder / "data.csv", index=False)
    right = r(folder, CODE % ".")
    assert right is not None, "the control"
    findings.means("with a decimal comma", r(folder, CODE % ","), right)
verdict(findings.is_bug, findings.seen)
