"""Two files of cells are joined by `pandas.concat`, so their index repeats. The cells are sorted and predicted, and the
regions' labels are a column of the unsorted frame. Python silently matches them by position, so each region gets
other regions' cells. `groups=` and `by=` of a validation take the same way. pandas itself refuses to align such a
series.

It breaks P26, and `Prediction.regions` ("matched with the sites ... in a series by its index").

The cause: `by_row` falls back on position unless both indexes are unique, even where the series has just the sites'
index in another order.

A right program refuses. In the control, the index is unique.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Findings, accept_refusals, node, sites, survey, unless_refused
from verdict import verdict

cells = sites(60, 2).assign(town=lambda it: np.where(it["x"] < 525e3, "west", "east"))
joined = pd.concat([part.reset_index(drop=True) for _, part in cells.groupby("town")])
accept_refusals("index")

findings = Findings(is_sound=False)
with node():
    model = cholla.Model(survey())
    right = cells.assign(mean=model.predict(PARAMETERS, cells).mean).groupby("town")["mean"].mean().to_numpy()

    def means(frame):
        return model.predict(PARAMETERS, frame.sort_values("y"), draws=20).regions(frame["town"])["mean"].to_numpy()

    assert np.abs(means(joined.set_axis(range(100, 160))) - right).max() < 1e-4, "the control"
    findings.means("regions", unless_refused(lambda: means(joined)), right)
verdict(findings.is_bug, findings.seen)
