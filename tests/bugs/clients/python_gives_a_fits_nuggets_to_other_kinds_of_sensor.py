"""A fit has a nugget for each of the kinds "cheap", "mid" and "reference". Later the "mid" sensors have been replaced
by "trial" ones. The documented map of new values, `Model(new, ...).predict(fit.parameters, sites)`, then gives the
reference monitors the nugget of "mid" (25 in place of 1), and the trial sensors that of the reference monitors.
Nothing warns. At a reference monitor the variance is many times its nugget. The shell and R refuse these rows.

A right program refuses the unknown kind.
"""

import cholla
import numpy as np
from _maps_common import advised, node
from _small_panels import POINT, panel
from verdict import verdict

rows = panel(30, range(8))
rows["kind"] = np.array(["cheap", "mid", "reference"])[rows["station"] % 3]
recent = rows[rows["t"] >= 5]
monitors = recent.query("kind == 'reference'")[["x", "y", "t"]]
options = {"covariance": "separable", "time": "t", "nugget_by": "kind"}
with node():
    fit = cholla.Model(rows, **options).fit(fixed=POINT | {"nugget": 100, "nugget2": 25, "nugget3": 1})

    def variance(table):
        """Where a monitor has measured, the field is known at least as well as that measurement's nugget says."""
        return cholla.Model(table, **options).predict(fit.parameters, monitors).variance.max()

    assert (control := variance(recent)) < 1, "the control, with the fit's own kinds"
    found = advised(lambda: variance(recent.replace({"kind": {"mid": "trial"}})), "no nugget for 'trial'", lambda: None)
verdict(found is not None, f"the variance at a monitor is {found or 'refused'}, and {control:.2f} with the fit's kinds")
