"""70,000 scattered readings have a random effect for each of 52 weeks. The first point of a fit misses twice, and then
multiplies by every entry of the matrix, which is quadratic in the sites. The points that follow learn that, and each
takes over ten times the usual time. By reading, over five million sites the same step is a refusal
(`unless_quadratic`).

The values are drawn from the very model, which is well conditioned, and whose log-likelihood is about 0.3 a site.

Promises: README, "the multiscale method, whose time is about linear in the sites", and its list of the data that takes
ten times as long, which has no such case; models.md, "With 69 or 200 levels the time was about double".

Cause: everything that steers the far field goes by the first of the data's vectors, which still has the effects in it.
- crates/method/src/pilot.rs:431 takes them for noise that the model does not explain. So it guesses a log-likelihood
  that is ten times too large or more, and the first attempt is that much too loose.
- crates/operator/src/far_field/tolerances.rs:143 forecasts the witness from that vector's `x` alone. But
  crates/check/src/far_field.rs:219 charges it for every pair of vectors, by the triangle inequality, though they all
  but cancel. So `fine_operator` is most of the bound, and the retry brings it only to 0.8 to 0.95 of the tolerance,
  where it aims at 0.4.
- crates/likelihood/src/policy/retry.rs:122 calls any second miss with over 0.4 a floor of the far field, and goes to
  every entry. It is no floor: the miss is by a few per cent, and the term fell with the budget. A slope's knots, and a
  scale by a factor, miss their first attempt in the same way.

A right program answers each point by the far field, at its first attempt, and measures nothing again.
"""

import os
from pathlib import Path

import _numbers_levels as levels
from _numerics_common import one_node, upload
from verdict import verdict

SITES, WEEKS = 70_000, 52
POINT = {"variance": 1.0, "range": 200.0, "smoothness": 0.5, "nugget": 0.02, "effect_variance": 1.0}

rng, table = levels.drawn(SITES, POINT)
table["week"] = rng.integers(1, WEEKS + 1, SITES)
table["value"] += rng.normal(size=WEEKS + 1)[table.week]

os.environ["CHOLLA_LOG"] = "likelihood=debug"
with one_node() as cluster:
    fit = cluster.new_fit(upload(cluster, table))
    found = [cluster.evaluate(fit, POINT | {"range": reach}, mean={}, effects="week") for reach in (200.0, 210.0)]
    log = Path(cluster.nodes[0]["log"]).read_text()

assert all(answer["state"] == "saved" for answer in found) and "the bound is" in log, found
courses = [(answer["report"]["product"], len(answer["report"]["retries"])) for answer in found]
again = log.count("measuring again")
verdict(
    courses != [("far_field", 0)] * 2 or again > 0,
    f"the points' products and retries are {courses}, and they measure again {again} times",
)
