"""24,000 temperatures have a random effect for each of 52 weeks, with a standard deviation of 8 degrees. The field has
1, and the sensors 0.1. Every point of a fit then takes over twenty times the usual time, and that grows with the square
of the sites: the check works out all its quadratic forms again, from every entry in double-double, for each of 54
vectors.

The values are drawn from the very model, whose log-likelihood is about 0.2 a site.

Promises: README, "the multiscale method, whose time is about linear in the sites", and its list of the data that takes
ten times as long, which has no such case; models.md, "With 69 or 200 levels the time was about double".

Cause: the design leaves the effects in its first vector, and the intercept in the span of the indicators
(`Design::with_levels`, crates/covariance/src/mean.rs:183). So the residual and the intercept's direction are both small
differences of large vectors. crates/check/src/far_field.rs:219 and `EntryRounding::form` bound a combination by the
triangle inequality, and so lose that cancellation. With CHOLLA_LOG=likelihood=debug the first attempt's bound is some
450 tolerances. In the second, `fine_operator` is still 18, `entries_in_form` 4.8 and `mean` 2.5, and the last two do
not fall with the budget. So only Lemma 19(a) is left, which is quadratic. This differs from
random_effects_of_weeks_make_every_point_of_a_fit_quadratic.py, which one more tightening would cure.

A right program answers each point by the far field at its first attempt, and measures nothing again.
"""

import os
from pathlib import Path

import _numbers_levels as levels
from _numerics_common import one_node, upload
from verdict import verdict

SITES, WEEKS = 24_000, 52
POINT = {"variance": 1.0, "range": 200.0, "smoothness": 0.5, "nugget": 0.01, "effect_variance": 64.0}

rng, table = levels.drawn(SITES, POINT)
table["week"] = rng.integers(1, WEEKS + 1, SITES)
table["value"] += 8 * rng.normal(size=WEEKS + 1)[table.week]

os.environ["CHOLLA_LOG"] = "likelihood=debug"
with one_node() as cluster:
    found = []
    for mean in {}, {"reml": True}:
        fit = cluster.new_fit(upload(cluster, table))
        found += [cluster.evaluate(fit, POINT | {"range": it}, mean=mean, effects="week") for it in (200.0, 210.0)]
    log = Path(cluster.nodes[0]["log"]).read_text()

assert all(answer["state"] == "saved" for answer in found) and "the bound is" in log, found
courses = [(answer["report"]["product"], len(answer["report"]["retries"])) for answer in found]
again = log.count("measuring again")
verdict(
    courses != [("far_field", 0)] * 4 or again > 0,
    f"the points' products and retries are {courses}, and they measure again {again} times",
)
