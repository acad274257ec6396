"""A network has three kinds of sensor, and is fitted as network.md shows: `--nugget-by kind --factors kind`. On later
days one kind is silent. The documented map of new values is then refused in all three clients. The shell says "the
fit has the covariates [...], but this data gives [...]". Python and R refuse even without the factor: Python asks
for other parameters, and R for "the levels of `nugget_by` that the fit's had".

A right program maps those rows, each with its own kind's nugget.
"""

import json

import cholla
import numpy as np
import pandas as pd
from _maps_common import Findings, node, r, shell, unless_refused
from _small_panels import POINT, given, kriged, panel
from verdict import verdict

NUGGETS = {"cheap": 100.0, "mid": 25.0, "reference": 1.0}
point = POINT | dict(zip(["nugget", "nugget2", "nugget3"], NUGGETS.values(), strict=True))
rows, cells = panel(30, range(8)), pd.DataFrame({"x": [60.0, 150, 240], "y": [80.0, 200, 120], "t": 7.0})
rows["kind"] = np.array(list(NUGGETS))[rows["station"] % 3]
whole = rows[rows["t"] >= 5]
recent, findings = whole[whole["kind"] != "mid"], Findings(is_sound=True)
fixed = ",".join(f"{name}={value}" for name, value in point.items())
options = {"covariance": "separable", "time": "t", "nugget_by": "kind"}
with node() as folder:
    for name, table in {"rows": rows, "whole": whole, "recent": recent, "cells": cells}.items():
        table.to_csv(folder / f"{name}.csv", index=False)
    flags = ["--covariance=separable", "--time=t", "--nugget-by=kind", "--factors=kind", f"--fix={fixed}"]
    (folder / "fit.json").write_text(json.dumps(shell("fit", folder / "rows.csv", *flags)))
    fit = cholla.Model(rows, **options).fit(fixed=point)
    at = ["--at", folder / "cells.csv", "--set=kind=reference"]

    def maps(name, table):
        return (
            shell("predict", folder / f"{name}.csv", "--fit", folder / "fit.json", *at),
            unless_refused(lambda: cholla.Model(table, **options).predict(fit.parameters, cells).mean),
            r(
                folder,
                f"""fit <- cholla(value ~ 1, read.csv("rows.csv"), covariance = "separable", time = ~t,
                nugget_by = ~kind, fixed = c({fixed}))
              predict(fit, read.csv("cells.csv"), data = read.csv("{name}.csv"))$mean""",
            ),
            kriged(table, cells, table["kind"].map(NUGGETS)),
        )

    in_shell, in_python, in_r, right = maps("whole", whole)
    assert in_shell and np.abs([in_python - right, in_r - right]).max() < 1e-4, "the control, with every kind"
    in_shell, in_python, in_r, right = maps("recent", recent)
    # A model of only the two kinds that are left.
    two = given(POINT | {"nugget": NUGGETS["cheap"], "nugget2": NUGGETS["reference"]})
    afresh = shell("predict", folder / "recent.csv", *flags[:-1], "--intercept", two, *at)["prediction"]["mean"]
findings.means("the shell", in_shell and in_shell["prediction"]["mean"], afresh)
findings.means("Python", in_python, right)
findings.means("R", in_r, right)
verdict(findings.is_bug, findings.seen)
