"""The levels of the effects come from the coordinates, as in `effects = ~ floor(x / 10e3)`, and the data is sf points.
At new sf points, even the data's own, R silently gives no site its level's effect. The same sites as a table get
theirs.

It breaks P90 (a prediction includes its level's effect) and P83.

The cause: `as_new_sites` calls `for_new_sites` before it adds the geometry's coordinates as columns, so the effects'
column seems to be left out.

A right program counts the coordinates among the columns. In the control, the new sites are a table.
"""

import numpy as np
from _maps_common import Findings, node, r, survey
from verdict import verdict

table = survey(150)
table["value"] += 3 * (table["x"] // 10e3 % 2)

findings = Findings(is_sound=True)
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    right, control, found = r(
        folder,
        """
rows <- read.csv("data.csv"); p <- c(p, effect_variance = 4)
points <- sf::st_as_sf(rows, coords = c("x", "y"))
strips <- transform(rows, strip = floor(x / 10e3))
fit <- cholla(value ~ 1, points, effects = ~ floor(x / 10e3), fixed = p)
c(predict(cholla(value ~ (1 | strip), strips, fixed = p))$mean, predict(fit, rows)$mean, predict(fit, points)$mean)
""",
    ).reshape(3, -1)
    assert np.abs(control - right).max() < 1e-4, "the control"
    findings.means("at points", found, right)
verdict(findings.is_bug, findings.seen)
