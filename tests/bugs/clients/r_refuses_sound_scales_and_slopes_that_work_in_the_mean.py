"""R refuses sound scales and slopes that work in the mean.

Four calls failed: a scale with a level that has no values, `factor(labels =)` in a scale at new sites, `drop1()`
with slopes, and an objective's gradient without `shift`. That broke P83, P97.

Cause: the scale had its own code for levels and for new sites. `drop1()` dropped the slope's term too, and the
gradient kept every parameter.

A right program answers each.
"""

import numpy as np
from _maps_common import node, r, survey
from verdict import verdict

draw = np.random.default_rng(1)
table = survey(90).assign(zone=np.arange(90) % 3 + 1, g=draw.standard_normal(90), h=draw.standard_normal(90))
table["value"] += 5
LABELS = 'factor(zone, labels = c("a", "b", "c"))'
SEARCH = """o <- cholla_objective(cholla_likelihood(value ~ 1, d, transform = "log"))
optim(s, o$fn, o$gr, method = "L-BFGS-B", lower = s / 2, upper = s * 2)"""
CALLS = {
    "a level without values": (
        "d$value[d$zone == 3] <- NA; cholla(value ~ factor(zone), d, fixed = p)",
        "d$value[d$zone == 3] <- NA; cholla(value ~ 1, d, scale = ~ factor(zone), fixed = p)",
    ),
    "new sites that lack a label": (
        f"predict(cholla(value ~ {LABELS}, d, fixed = p), d[1:2, ])",
        f"predict(cholla(value ~ 1, d, scale = ~ {LABELS}, fixed = p), d[1:2, ])",
    ),
    "drop1": (
        "drop1(cholla(value ~ g + h, d, fixed = p))",
        "drop1(cholla(value ~ g + h, d, slopes = ~g, knots = 2e4, fixed = p))",
    ),
    "a gradient without the shift": (f"s <- c(p, shift = 1); {SEARCH}", f"s <- p; {SEARCH}"),
}

with node() as folder:
    table.to_csv(folder / "data.csv", index=False)

    def answers(code):
        return r(folder, f'd <- read.csv("data.csv"); tryCatch({{ {code}; 1 }}, error = function(error) 0)')[0] == 1

    assert all(answers(control) for control, _ in CALLS.values()), "the controls"
    failed = [name for name, (_, code) in CALLS.items() if not answers(code)]
verdict(bool(failed), f"{len(failed)} of {len(CALLS)} fail: {', '.join(failed)}")
