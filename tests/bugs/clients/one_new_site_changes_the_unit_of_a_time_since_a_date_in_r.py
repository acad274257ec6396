"""One new site changes the unit of a time since a date in R.

With `as.numeric(at - as.Date(...))`, one new site at that midnight made the others' terms 3,600 times too large.
That broke P28, P98.

Cause: R takes the unit of a difference of moments from the least of them, and the rule that refuses such terms did
not know that a date becomes a moment there.

A right program keeps the data's unit, or refuses.
"""

import numpy as np
import pandas as pd
from _maps_common import Dense, Findings, accept_refusals, node, r, sites, survey
from verdict import verdict

START = pd.Timestamp("2024-03-01")


def at(hours):
    return (START + pd.to_timedelta(hours, "h")).strftime("%Y-%m-%d %H:%M")


hours = np.arange(100) % 23 + 1
table, new = survey(100).assign(at=at(hours)), sites(4, 2)
table["value"] += 0.05 * hours
right = Dense(table, design=np.vander(hours, 2)).predict(new[:3], np.vander([6, 12, 18], 2))[0]
accept_refusals("depends on the other rows")

findings = Findings(is_sound=False)
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)

    def means(term, last):
        new.assign(at=at([6, 12, 18, last])).to_csv(folder / "new.csv", index=False)
        return r(folder, f'predict(cholla(value ~ {term}, "data.csv", fixed = p), "new.csv")$mean[1:3]')

    for term in 'as.numeric(at - as.Date("2024-03-01"))', "as.numeric(at - as.Date(at))":
        assert (control := means(term, 12)) is None or np.allclose(control, right, atol=1e-4), "the control"
        findings.means(f"{term}, at the other sites", means(term, 0), right)
verdict(findings.is_bug, findings.seen)
