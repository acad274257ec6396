"""The regressor called a quarter of an hour of Unix times constant, and predicted without them.

A right program predicts as it does from the seconds alone.
"""

import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, node, sites, survey
from cholla.sklearn import ChollaRegressor
from verdict import verdict

table, findings = survey(60).assign(t=15.0 * np.arange(60)), Findings(is_sound=True)
table["value"] += table["t"] / 100
new = sites(3, 2).assign(t=[0.0, 400, 900])
right = Dense(table, design=np.vander(table["t"], 2)).predict(new, np.vander(new["t"], 2))[0]
with node():
    for start in 0, 1.7e9:
        regressor = ChollaRegressor(fixed=PARAMETERS).fit(table[["x", "y", "t"]] + [0, 0, start], table["value"])
        findings.means(f"from {start}", regressor.predict(new + [0, 0, start]), right)
verdict(findings.is_bug, findings.seen)
