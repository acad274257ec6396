"""The data's days are written `20240120`, and have random effects. The new sites write the same days as `2024-01-20`.
The shell finds each day's effect. Python silently takes every day for a new level, and drops its effect from the
means.

It breaks P97, P90 and N60 (spellings of one moment are one label).

The cause: `of_data` makes integers of a file's labels that are all digits. `Levels::places` then compares by value
alone, and `near_misses` sees nothing.

A right program finds the day, or refuses. In the control, both files have eight digits.
"""

import cholla
import numpy as np
from _maps_common import FLAGS, PARAMETERS, Findings, accept_refusals, node, shell, sites, survey, unless_refused
from verdict import verdict

nth = np.arange(180) % 6
table, parameters = survey(180).assign(day=20240120 + nth), PARAMETERS | {"effect_variance": 9}
table["value"] += 3 * nth
accept_refusals("write them alike")

findings = Findings(is_sound=False)
with node() as folder:
    table.to_csv(data := folder / "data.csv", index=False)
    model, new = cholla.Model(data, effects="day"), folder / "cells.csv"
    sites(5, 2).assign(day=20240120).to_csv(new, index=False)
    control = model.predict(parameters, new).mean
    sites(5, 2).assign(day="2024-01-20").to_csv(new, index=False)
    right = shell("predict", data, *FLAGS, "--effects=day", "--with=effect_variance=9", "--at", new)["prediction"][
        "mean"
    ]
    assert np.abs(control - right).max() < 1e-4, "the control"
    findings.means("Python", unless_refused(lambda: model.predict(parameters, new).mean), right)
verdict(findings.is_bug, findings.seen)
