"""One of 30 sensors reports in the wrong unit, a thousand times too much. A screening ends without a warning, and
leaves one of its rows unflagged: over 20,000 among values near 50.

The row is in a shifted stretch, and a second shift gives back over half of that. So `Shifted::is_faulty`
(crates/queries/src/screening/shifts.rs:41) calls it sound, however large the rest is. The last round then takes its raw
value, which spoils its neighbours' predictions and the coefficients (P112). 7ef64d60 flagged it, and warned.
"""

import maps
from _drawn_network import drawn
from _numerics_common import one_node
from verdict import verdict

POINT = {"variance": 100, "range": 200, "smoothness": 0.5, "nugget": 9, "time_range": 3, "static_variance": 20}
POINT |= {"drift_variance": 5, "drift_range": 10, "effect_variance": 6}


def screened(factor, offset):
    """How many standard errors the worst unflagged row is off, and a line about it."""
    rows = drawn(30, 60, POINT, 2)
    rows.loc[:59, "value"] = factor * rows.value[:60] + offset
    fit = cluster.new_fit(cluster.request("POST", "/v1/datasets?missing=none", rows.to_csv(index=False).encode())["id"])
    evaluation, found = maps.run(cluster, fit, POINT, covariance="network", mean={}, screen=4)
    scores = (abs(rows.value - found["mean"]) / found.variance**0.5)[found.flagged == 0]
    return scores.max(), (
        f"a value of {rows.value[scores.idxmax()]:.0f} is unflagged at {scores.max():.0f} standard errors; "
        f"{(scores > 4).sum()} unflagged rows are over 4; the intercept is {evaluation['coefficients']['estimates']}, "
        f"and not near 50; warnings: {evaluation['prediction'].get('warnings')}"
    )


with one_node() as cluster:
    worst, seen = screened(1, 50_000)
    assert worst < 5, seen
    worst, seen = screened(1000, 0)

verdict(worst > 5, seen)
