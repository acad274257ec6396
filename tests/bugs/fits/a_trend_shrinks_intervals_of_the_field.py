"""Without REML, tests and intervals of the range and the variance are wrong in most datasets whose mean has a trend.

The fitted trend absorbs the long scales of the field, so maximum likelihood shortens the range. With a linear trend
and a range of 0.3 of the region, a true range is rejected in a third of datasets, and with a quadratic one in three quarters.

A right program rejects about 5% of them or gives no p-value, and still rejects a range that is plainly false.
"""

import numpy as np
from _fits_dense import drawn, fitter
from verdict import verdict

TRUTH = {"variance": 1, "range": 0.3, "smoothness": 0.5, "nugget": 0.1}
OPTIONS = {"mean": {"intercept": True, "covariates": ["a", "b", "aa", "ab", "bb"]}, "fixed": {"smoothness": 0.5}}


def survey(seed):
    table = drawn((rng := np.random.default_rng(seed)).random((100, 2)), TRUTH, rng)
    return table.assign(a=table.x, b=table.y, aa=table.x**2, ab=table.x * table.y, bb=table.y**2)


with fitter() as program:
    fits = [program.fit(survey(seed), test={"range": 0.3}, intervals=["range"], **OPTIONS) for seed in range(10)]
    assert program.fit(survey(0), test={"range": 0.01}, **OPTIONS | {"mean": {"intercept": True}})["test"]["p_value"] < 1e-4

rejected = sum(fit["test"]["p_value"] < 0.05 for fit in fits)
missed = sum((fit["intervals"][0]["upper"] or np.inf) < 0.3 for fit in fits)
verdict(max(rejected, missed) > 2, f"of 10 true ranges, {rejected} are rejected and {missed} are outside their interval")
