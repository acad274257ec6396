"""A `slope_variance` of zero is taken as 1e-50 of the field's variance, whatever the units of its column. A satellite's
columns in molecules a square centimetre are about 4e19 for methane, and 8e21 for carbon dioxide. On 300
well-conditioned rows:

- At 7e19, a prediction's variances are outside their `variance_error_bound`, since that bound leaves the change out.
- At 9e21, the log-likelihood is refused as "too ill-conditioned", and a fit with `test: slope_variance=0` comes back
  with no test. The bound grows with the rows, so methane's column reaches the tolerance at about 3,000 of them.

The control has the same column in units of 1. All units are powers of two, so the problems are exactly the same.

Promises: P23, "every predicted mean and variance is within its bound"; P16, "a fit's result does not depend on units";
and models.md, "`--test slope_variance=0` tests whether a coefficient varies".

Cause: `LEAST_VARIANCE`, crates/check/src/effects.rs:14 and :36, was chosen for indicators, which are 0 or 1. A slope's
loadings have the size of its column. Lemma 30 charges the raise to the log-likelihood (line 79), and nothing charges it
to a prediction.

A right program brings each slope's loadings near 1 by a power of two, or leaves out a block whose variance is zero.
"""

import _numbers_levels as levels
import numpy as np
from _numerics_common import evaluate, fitted, one_node, outcome
from verdict import verdict

POINT = {"variance": 50.0, "range": 100.0, "smoothness": 0.5, "nugget": 1.0, "slope_variance": 0.0}
FIELDS = {"mean": {"covariates": ["column"]}, "slopes": ["column"], "knots": 300.0}

rng, table = levels.drawn(300, POINT)
column = rng.uniform(0.7, 1.3, len(table))
table["value"] += 10 * column

with one_node() as cluster:

    def rows(unit):
        return table.assign(column=column * unit)

    def prediction(unit):
        sites = {"x": [100.0, 400.0, 900.0], "y": [50.0, 500.0, 900.0], "column": [unit, 1.25 * unit, 0.75 * unit]}
        answer = evaluate(cluster, rows(unit), POINT, predict=sites, map_only=True, **FIELDS)
        assert answer["state"] == "saved", answer
        return answer["prediction"]

    def test(unit):
        return fitted(cluster, rows(unit), fixed={"smoothness": 0.5}, test={"slope_variance": 0}, **FIELDS).get("test")

    assert evaluate(cluster, rows(1.0), POINT, **FIELDS)["state"] == "saved" and test(1.0), "the control is answered"
    control, large = prediction(1.0), prediction(2.0**66)
    answer, has_test = evaluate(cluster, rows(2.0**73), POINT, **FIELDS), bool(test(2.0**73))

apart = abs(np.subtract(large["variance"], control["variance"])).max()
bounds = large["variance_error_bound"] + control["variance_error_bound"]
verdict(
    apart > bounds or answer["state"] != "saved" or not has_test,
    f"in units of 2^66 a variance differs by {apart:.1e}, where the two bounds add up to {bounds:.1e}; in units of "
    "2^73 the fit has "
    f"{'a' if has_test else 'no'} test, and the log-likelihood is {outcome(answer)}",
)
