"""R swaps the coordinates of new sites if `coords` has a `.` and a column is taken out and put back, as one does to move it last."""

import numpy as np
from _maps_common import Findings, node, r, survey
from verdict import verdict

findings = Findings()
with node() as folder:
    survey(80)[["y", "x", "value"]].to_csv(folder / "d.csv", index=False)
    found = r(folder, '''d <- read.csv("d.csv")
      means <- function(coords) tryCatch(predict(cholla(value ~ 1, d, coords = coords, fixed = p), d[1:5, ])$mean, cholla_invalid_input = function(e) rep(NaN, 5))
      c(means(~ x + y), means(~ . - value), means(~ . - value - y + y))''').reshape(3, 5)
    for what, means in zip(["control, ~ . - value", "~ . - value - y + y"], found[1:], strict=True):
        findings.means(what, None if np.isnan(means).all() else means, found[0])
verdict(findings.is_bug, findings.seen)
