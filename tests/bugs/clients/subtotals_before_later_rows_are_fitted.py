"""Rows named `North Average`, `South Average` and `West Average` are fitted as sites, once four rows are added below
them.

`Series::first_subtotal` (crates/table/src/formats/totals.rs:103) now needs one among the last four rows, even if there
are many. Rounded as the data are, arithmetic does not find them. That came with 51e47fb2 (P97, N58; data.md: a row that
is named as a total is refused).
"""

import numpy as np
import pandas as pd
from _maps_common import FLAGS, Findings, accept_refusals, node, shell, survey
from verdict import verdict


def loglik(spelling, later):
    parts = []
    for region, rows in table[:40].groupby(np.repeat(["Centre", "East", "North", "South", "West"], 8)):
        parts += [rows.assign(region=region), rows.mean().to_frame().T.assign(region=spelling.format(region))]
    parts.append(table[40 : 40 + later].assign(region="Islands"))
    pd.concat(parts)[["region", "x", "y", "value"]].round({"x": 0, "y": 0, "value": 2}).to_csv(
        folder / "a.csv", index=False
    )
    return shell("loglik", folder / "a.csv", *FLAGS, "--intercept")


table, findings = survey(44), Findings()
accept_refusals("is named as a total")
with node() as folder:
    for spelling in "{} Average", "Mean {}":
        assert loglik(spelling, 0) is None
        findings.refusal(spelling.format("North"), loglik(spelling, 4))

verdict(findings.is_bug, findings.seen)
