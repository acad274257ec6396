"""R fits `I(at >= as.POSIXct(...))` rightly on moments such as 2024-03-14T15:30:00, but maps new sites that are
written alike as of their midnights, in silence (P97, N61).

48e813ac's `beside_moments` (clients/r/R/dates.R:73) takes the `T` out of the data only. New sites' text passes as it
is (cells.R:192), and one new time makes R drop the hours of all.
"""

import numpy as np
import pandas as pd
from _maps_common import Dense, Findings, node, r, sites, survey
from verdict import verdict

noon, findings = pd.Timestamp("2024-03-14 12:00"), Findings()
table = survey(96).assign(at=pd.date_range("2024-03-13", periods=96, freq="h"))
new = sites(12, 5).assign(at=pd.date_range("2024-03-13 20:30", periods=12, freq="3h"))
design, new_design = (np.c_[np.ones(len(it)), it["at"] >= noon] for it in (table, new))
table["value"] += 5 * design[:, 1]
right = Dense(table, design=design).predict(new, new_design)[0]


def means(spelling):
    table.to_csv(folder / "data.csv", index=False, date_format=spelling)
    new.to_csv(folder / "new.csv", index=False, date_format=spelling)
    formula = 'value ~ I(at >= as.POSIXct("2024-03-14 12:00"))'
    return r(folder, f'predict(cholla({formula}, "data.csv", fixed = p), "new.csv")$mean')


with node() as folder:
    assert np.allclose(means("%Y-%m-%d %H:%M:%S"), right), "the control"
    findings.means("with a T", means("%Y-%m-%dT%H:%M:%S"), right)
verdict(findings.is_bug, findings.seen)
