"""Where a field is too faint to be seen, a few close pairs that happen to agree pass for a field of short range.

The interval of the range then lies round that peak of chance, and a test rejects the true variance in up to 19% of
datasets. The highest of many such peaks is often more than 1.92 above noise alone, though seldom 3.

A right program's intervals hold the truth in these datasets, whose peaks are that low.
"""

import numpy as np
from _fits_dense import drawn, fitter, tracks
from verdict import verdict

TRUTH = {"variance": 1, "range": 0.2, "smoothness": 0.5, "nugget": 30}
SEEDS = 0, 5, 26, 30

wrong = []
with fitter() as program:
    for seed in SEEDS:
        table = drawn(tracks(rng := np.random.default_rng(seed), 5, 128), TRUTH, rng)
        fit = program.fit(table, fixed={"smoothness": 0.5}, test={"variance": 1}, intervals=["range"])
        (interval,) = fit["intervals"]
        if fit["test"]["p_value"] < 0.05 or not (interval["lower"] or 0) < 0.2 < (interval["upper"] or np.inf):
            wrong.append((seed, round(fit["test"]["p_value"], 3), interval["upper"]))

verdict(bool(wrong), f"the true variance is rejected, or the true range left out, in {wrong}")
