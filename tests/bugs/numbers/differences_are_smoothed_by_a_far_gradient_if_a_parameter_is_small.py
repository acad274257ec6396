"""A user searches or profiles one small parameter on its logarithm, as the manual advises, with the others held. From
the second point on, the smoothing puts a wrong slope into the answers, which say `smoothed_from`:

- `slope_variance` of a column in large units, such as people: -283 where the slope is +2.9;
- the `nugget` of a plain smooth field, near 1e-6: -315 where it is -46;
- the `shift` of values in kg/m3: nine times too large.

L-BFGS-B then ends below the peak, often with success: by 0.5 for such a nugget, and by 12 for a slope's variance on one
dataset of 1,500 sites. Each answer is still within its bound, so nothing warns. A search that moves some other
parameter by over 3e-4 at each step is spared.

It breaks N83 (optimizers reach the peak with their default finite differences) and N84 ("A tiny nugget or shift gives
no wrong slope"). For slopes and the shift it also breaks P130 ("Very near means within 3e-4 of each parameter's size").

The cause: `sizes` (crates/node/src/neighbours/choice.rs) measures a nugget or a slope's variance against a hundredth of
all the variances, whatever its unit, and `Model::unit` (crates/covariance/src/model/mod.rs) measures the shift and a
scale's parameter against 1. So 1e-9 and 3e-8 are "very near". `Point::neighbours` (choice.rs) then takes the gradient
that was found at the start of the search for all later points. `Answered::moved` (smoothing.rs) cannot notice, since
over a step of 1e-8 any slope is plausible. So the optimizer sees the parabola of its first point.

A right program takes a gradient only from a point that is near by the information, and else finds a new one. In the
controls, the same difference is the first of its fit, or the search has the column in thousands.
"""

import cholla
import numpy as np
from _clients_differences import field
from _maps_common import factor, node
from scipy.optimize import minimize
from verdict import verdict

HELD = {"variance": 1, "range": 15, "smoothness": 0.6, "nugget": 0.1}
SMOOTH = {"variance": 1, "range": 20, "smoothness": 2.5, "nugget": 1e-6}
table = field(1000).assign(people=np.random.default_rng(2).lognormal(8, 1, 1000))
table["value"] += table.people / 4000 * np.sin(table.x / 15)
smooth = table[["x", "y"]].assign(value=factor(table, SMOOTH) @ np.random.default_rng(1).standard_normal(1000))


def sloped(unit=1):
    return cholla.Model(table.assign(people=table.people / unit), slopes=["people"], knots=30)


def shifted():
    return cholla.Model(table.assign(value=np.exp(table.value / 2 - 5) * 1e-8), transform="log")


def last_slope(model, held, name, values):
    """Takes a difference on the logarithm at each of the values in turn."""
    for value in values:
        here, beside = (model.loglik(held | {name: value * np.exp(step)}) for step in (0, 1e-8))
    return (beside - here) / 1e-8


def search(start, unit):
    """How far below the peak it ends, and whether it reports success."""
    model = sloped(unit)
    found = minimize(
        lambda logs: model.negative_loglik(HELD | {"slope_variance": np.exp(logs[0]) * unit**2}),
        [np.log(start)],
        method="L-BFGS-B",
    )
    return peak + found.fun, found.success


seen, is_bug = [], False
with node(threads=4):
    for make, held, name, values in [
        (sloped, HELD, "slope_variance", (1e-9, 3e-8)),
        (lambda: cholla.Model(smooth), SMOOTH, "nugget", (5e-7, 1.5e-6)),
        (shifted, HELD, "shift", (1e-9, 1e-8)),
    ]:
        right = values[1] * make().evaluate(held | {name: values[1]}, gradient=True).gradient[name]
        assert np.isclose(control := last_slope(make(), held, name, values[1:]), right, 1e-3, 1e-2), (
            f"the control: {control}, {right}"
        )
        found = last_slope(make(), held, name, values)
        is_bug |= not np.isclose(found, right, 1e-2, 1e-1)
        seen.append(f"the slope by `{name}` is {found:.4g} by differences, and really {right:.4g}")
    peak, starts = sloped().fit(fixed=HELD).loglik, (1e-10, 1e-9)
    assert max(search(start, 1e3)[0] for start in starts) < 0.01, "the control in thousands"
    ends = [search(start, 1) for start in starts]
    is_bug |= max(ends)[0] > 0.01
    seen.append(
        "L-BFGS-B ends " + ", and ".join(f"{gap:.2f} below the peak (success={success})" for gap, success in ends)
    )
verdict(is_bug, "; ".join(seen))
