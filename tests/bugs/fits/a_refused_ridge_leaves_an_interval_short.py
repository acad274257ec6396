"""Under REML, a weak field's variance gets a finite upper end that a long field passes with little loss.

The survey follows the long field's ridge out to a model that the exact evaluation refuses, and that ridge is then forgotten.
A right program's end is where the profile has fallen by 1.92 or more, or is null with a warning.
"""

import numpy as np
from _fits_dense import drawn, fitter
from verdict import verdict

TRUTH = {"variance": 1, "range": 0.02, "smoothness": 2.5, "nugget": 0.3}

drops = {}
with fitter() as program:
    for seed in [0, 1, 6, 7]:
        rng = np.random.default_rng(seed)
        table, fixed = drawn(rng.random((50, 2)), TRUTH, rng), {"smoothness": 2.5}
        fit = program.fit(table, mean={"reml": True}, fixed=fixed, intervals=["variance"])
        if upper := fit["intervals"][0]["upper"]:
            held = program.fit(table, mean={"reml": True}, fixed=fixed | {"variance": upper})
            drops[seed] = round(fit["loglik"] - held["loglik"], 2)
        else:
            assert any("upper end" in warning for warning in fit["warnings"]), fit

assert 6 in drops, "the control has an end"
verdict(min(drops.values()) < 1.8, f"by seed, the profile at each finite end has fallen by {drops}")
