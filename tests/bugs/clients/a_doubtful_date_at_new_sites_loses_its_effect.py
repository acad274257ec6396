"""The data's days, such as `2024-02-04`, have random effects. The file of new sites has been through a spreadsheet, and
says `04/02/2024`. The shell, Python and R all silently take that for a new level, and drop the day's effect from the
map. `13/02/2024` finds its day, so a daily job is right on most days and wrong on the first twelve of a month.

It breaks N59 (a doubtful date is refused until an option settles it) and P90.

The cause: `Levels::places` gives no place to a label whose readings disagree. For a factor that is a refusal, but
for effects no place means a new level, and `near_misses` does not count it.

A right program refuses, and names the option `dates`. In the control, the day is the 13th.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import FLAGS, PARAMETERS, Findings, accept_refusals, node, r, shell, sites, survey, unless_refused
from verdict import verdict

days, nth = pd.date_range("2024-02-01", periods=15), np.arange(180) % 15
table = survey(180).assign(day=days[nth])
table["value"] += 3 * np.random.default_rng(1).standard_normal(15)[nth]
accept_refusals("dmy", "write them alike")

findings = Findings(is_sound=False)
with node() as folder:
    table.to_csv(data := folder / "data.csv", index=False)
    model = cholla.Model(data, effects="day")

    def means(day):
        sites(5, 2).assign(day=day).to_csv(new := folder / "cells.csv", index=False)
        printed = shell("predict", data, *FLAGS, "--effects=day", "--with=effect_variance=9", "--at", new)
        fit = 'cholla(value ~ (1 | day), "data.csv", fixed = c(p, effect_variance = 9))'
        return {
            "the shell": printed and np.array(printed["prediction"]["mean"]),
            "Python": unless_refused(lambda: model.predict(PARAMETERS | {"effect_variance": 9}, new).mean),
            "R": r(folder, f'predict({fit}, "cells.csv")$mean'),
        }

    right = means("2024-02-13")["the shell"]
    assert all(np.abs(found - right).max() < 1e-4 for found in means("13/02/2024").values()), "the control"
    right = means("2024-02-04")["the shell"]
    for client, found in means("04/02/2024").items():
        findings.means(client, found, right)
verdict(findings.is_bug, findings.seen)
