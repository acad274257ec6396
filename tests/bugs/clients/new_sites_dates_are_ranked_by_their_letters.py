"""Where the data's dates stay text because their letters rank rightly, new sites in another spelling are ranked by
their letters too, in silence (P97, N61). With `at >= "...Z"`, Python and R map the same moments wrongly if they have
a local offset.

`ranks_rightly` sees only the data (dates.R:64, data.py:150). New text passes unchecked (cells.R:192, cells.py:140).
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, sites, survey, unless_refused
from verdict import verdict

FORMULA = 'value ~ I(at >= "2024-03-15T00:00:00Z")'
accept_refusals("dates", "offset", "alike")
findings = Findings(False)
table = survey(96).assign(at=pd.date_range("2024-03-13", periods=96, freq="h", tz="UTC"))
new = sites(40, 5).assign(at=pd.date_range("2024-03-15 00:30", periods=40, freq="4h", tz="UTC"))
design, new_design = (np.c_[np.ones(len(it)), it["at"] >= "2024-03-15"] for it in (table, new))
table["value"] += 5 * design[:, 1]
right = Dense(table, design=design).predict(new, new_design)[0]


def in_r(name):
    return r(folder, f'predict(cholla({FORMULA}, "data.csv", fixed = p), "{name}")$mean')


def in_python(name):
    return unless_refused(lambda: cholla.Model(folder / "data.csv", FORMULA).predict(PARAMETERS, folder / name).mean)


with node() as folder:
    table.to_csv(folder / "data.csv", index=False, date_format="%FT%TZ")
    new.to_csv(folder / "alike.csv", index=False, date_format="%FT%TZ")
    new.assign(at=new["at"].dt.tz_convert("America/Los_Angeles").map(pd.Timestamp.isoformat)).to_csv(
        folder / "local.csv", index=False
    )
    for door, means in {"R": in_r, "Python": in_python}.items():
        assert np.allclose(means("alike.csv"), right), "the control"
        findings.means(door, means("local.csv"), right)
verdict(findings.is_bug, findings.seen)
