"""A gradient that is worked out in double-double is thousands of times further from the exact one than its own
`gradient_error_bound`, if the values have a strong trend that the mean takes off, or if the model is of logarithms.

Forty sites have a smooth field without a nugget, so the last resort answers. The control is the very same problem with
the trend subtracted beforehand. That subtraction is exact, so both have the same exact gradient, and the control is
within its bound. The log-likelihoods are right throughout.

Promise: P12, "a gradient has the derivatives asked for, within `gradient_error_bound`".

Cause: crates/likelihood/src/precise_gradient.rs hands the dense algebra numbers that were rounded to double, and
crates/extended/src/derivatives.rs:85 charges nothing for them.
- Line 58 there takes the mean's basis as it was rounded, and line 34 the raw values with their whole trend. So a
  roundoff of the trend is left in the residual, and `inv(L)` magnifies it. The log-likelihood takes the design's
  precise residual, and charges its rounding (Lemma 18).
- Line 34 takes `log(value + shift)` in double, where the log-likelihood takes it about the median, and charges that
  (Lemma 31).

A right program whitens the design's own first vector, and adds the rounding of the data's vectors to the bound.
"""

import _numbers_precise as precise
import mpmath
import numpy as np
from _numerics_common import evaluate, one_node
from verdict import verdict

POINT = {"variance": 1.0, "range": 3.0, "smoothness": 3.5, "nugget": 0.0}
BY = ["variance", "range"]

rows = precise.drawn(40, POINT)
trend = 2.0**26 * (rows.x - rows.y / 2)
steep = rows.field + trend
level = steep - trend
assert all(mpmath.mpf(a) - b == c for a, b, c in zip(steep, trend, level, strict=True)), "the subtraction is exact"
exact = precise.gradient(rows, steep, POINT, ["x", "y"])

# Pressures in Pa, which vary by about 10 Pa.
pressures, of_logs = 101325 * np.exp(1e-4 * rows.field), POINT | {"variance": 1e-8, "shift": 0.0}
exact_of_logs = precise.gradient(rows, map(mpmath.log, pressures), of_logs, [])

with one_node() as cluster:

    def share(values, point, exact, **fields):
        answer = evaluate(cluster, rows[["x", "y"]].assign(value=values), point, gradient=BY, **fields)
        assert answer["state"] == "saved", answer
        error, bound = precise.standard_errors_off(answer, exact), answer["gradient_error_bound"]
        print(f"{answer['gradient']} against {exact}: {error:.1e} standard errors off, under a bound of {bound:.1e}")
        return error / bound

    control = share(level, POINT, exact, mean={"covariates": ["x", "y"]})
    assert control <= 1, "the control is within its bound"
    with_trend = share(steep, POINT, exact, mean={"covariates": ["x", "y"]})
    with_logs = share(pressures, of_logs, exact_of_logs, mean={}, transform="log")

verdict(
    max(with_trend, with_logs) > 1,
    f"the gradient's error is {with_trend:.3g} times its bound under a trend, and {with_logs:.3g} times for "
    "logarithms; "
    f"with the trend subtracted beforehand it is {control:.1g} times",
)
