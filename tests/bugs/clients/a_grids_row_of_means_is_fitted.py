"""`table.loc["mean"] = table.mean()` is fitted as a site, with all its digits, if the sites are a grid.

The mean of a grid is midway between its edges, so `CENTRAL` (crates/table/src/sums.rs:74) gives each coordinate a
chance of 0.1. `sums_up` multiplies by the count of rows, and a value counts to seven digits only. So from about a
thousand rows no number of digits is enough. That came with 51e47fb2 (P97, N58; data.md: found "if it has enough
digits").
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import FLAGS, PARAMETERS, Findings, accept_refusals, measured, node, shell, unless_refused
from verdict import verdict


def logliks(sites):
    table = measured(pd.DataFrame(sites + [500e3, 5500e3], columns=["x", "y"]))
    table["value"] += 280
    table.loc["mean"] = table.mean()
    table.to_csv(folder / "sites.csv", index=False)
    printed = shell("loglik", folder / "sites.csv", *FLAGS, "--intercept")
    return printed and printed["loglik"], unless_refused(lambda: cholla.Model(table).loglik(PARAMETERS))


grid, findings = 1000.0 * np.mgrid[:40, :40].reshape(2, -1).T, Findings()
accept_refusals("holds the sums or the means")
with node() as folder:
    assert logliks(grid[3:]) == (None, None)
    for door, found in zip(["shell", "Python"], logliks(grid), strict=True):
        findings.refusal(f"{door}, 1,600 cells and their means", found)

verdict(findings.is_bug, findings.seen)
