"""In R, `update()` kept a random term that was taken out of the formula, and failed on a fit of two pollutants.

A right program fits the formula that the change leads to.
"""

import numpy as np
from _maps_common import Findings, node, r
from _small_panels import two_pollutants
from verdict import verdict

CHANGES = [
    ("pm ~ t + (1 | g)", ". ~ . - (1 | g)", "pm ~ t"),
    ("pm ~ t + (1 | g)", "pm ~ 1", "pm ~ 1"),
    ("pm ~ t + (1 | g)", ". ~ . - t", "pm ~ (1 | g)"),
    ("pm ~ t + (1 | g)", ". ~ t + (1 | h)", "pm ~ t + (1 | h)"),
    ("pm ~ t + (1 | g)", ". ~ . - t, effects = ~h", "pm ~ (1 | h)"),
    ("pm ~ t + (1 | g)", "effects = NULL", "pm ~ t"),
    ("cbind(pm, co) ~ 1", ". ~ . + t", "cbind(pm, co) ~ t"),
]
rows, findings = two_pollutants(30, range(2)).assign(g=np.arange(60) % 7, h=np.arange(60) % 4), Findings(is_sound=True)
rows["pm"] += 9 * np.sin(3 * rows["g"]) + 5 * rows["h"]
with node() as folder:
    rows.assign(x=rows["x"] + 9 * rows["t"]).to_csv(folder / "rows.csv", index=False)
    for before, change, after in CHANGES:
        rest = '"rows.csv", fixed = c(range = 200, smoothness = 0.5), standard_errors = FALSE'
        fit = f"update(cholla({before}, {rest}), level = 0.9)"
        updated = f"tryCatch(update({fit}, {change})$loglik, error = function(...) NaN)"
        findings.loglik(change, *r(folder, f"c({updated}, cholla({after}, {rest})$loglik)"))
verdict(findings.is_bug, findings.seen)
