"""Five rows named `Subtotal North` and so on must be refused, though their column otherwise has the sites' names, and
four rows follow the last.
"""

import numpy as np
import pandas as pd
from _maps_common import FLAGS, Findings, accept_refusals, node, shell, survey
from verdict import verdict


def loglik(spelling, later):
    parts = []
    for region, rows in table[:40].groupby(np.repeat(["Centre", "East", "North", "South", "West"], 8)):
        parts += [rows, rows.mean(numeric_only=True).to_frame().T.assign(site=spelling.format(region))]
    whole = pd.concat([*parts, table[40 : 40 + later]])[["site", "x", "y", "value"]]
    whole.round({"x": 0, "y": 0, "value": 2}).to_csv(folder / "a.csv", index=False)
    return shell("loglik", folder / "a.csv", *FLAGS, "--intercept")


table, findings = survey(44).assign(site=[f"S{row}" for row in range(44)]), Findings()
accept_refusals("is named as a total")
with node() as folder:
    for spelling in "Subtotal {}", "Total {}", "{} Average":
        assert loglik(spelling, 0) is None, "the control"
        findings.refusal(spelling.format("North"), loglik(spelling, 4))
verdict(findings.is_bug, findings.seen)
