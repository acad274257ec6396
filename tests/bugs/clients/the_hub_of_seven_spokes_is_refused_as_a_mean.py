"""A source amid 7 or 9 evenly turned spokes of samplers is refused as a row of means, if its value happens to be the
others' mean to one decimal. No option settles that (P83, N58). 555d46dc reads it.

24a0bf1b's LOPSIDED (crates/table/src/sums.rs:24, in `is_star`) passes only three or five spokes.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, unless_refused
from verdict import verdict


def star(spokes):
    angles, radii = np.repeat(np.arange(spokes) * 2 * np.pi / spokes, 3) + 0.6, np.tile([1e3, 2e3, 3e3], spokes)
    values = np.random.default_rng(0).normal(30, 5, 3 * spokes).round(1)
    columns = {"x": 512345 + np.r_[0, radii * np.cos(angles)], "y": 5512345 + np.r_[0, radii * np.sin(angles)]}
    return pd.DataFrame(columns).assign(value=np.r_[values.mean(), values]).round(1)


accept_refusals("mean", "sum", "total")
findings = Findings()
with node():
    cholla.Model(star(5), "value ~ 1").loglik(PARAMETERS)  # The control.
    for spokes in (7, 9):
        found = unless_refused(lambda spokes=spokes: cholla.Model(star(spokes), "value ~ 1").loglik(PARAMETERS))
        findings.loglik(f"{spokes} spokes", found, Dense(star(spokes)).loglik)
verdict(findings.is_bug, findings.seen)
