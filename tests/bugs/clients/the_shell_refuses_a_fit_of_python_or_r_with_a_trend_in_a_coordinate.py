"""The shell refuses a fit of Python or R with a trend in a coordinate.

`--fit` refused `value ~ lat` and a scale in `lon`, on the very same file. That broke P22.

Cause: those clients send `(lat)` where the shell sends `lat`, and the names were compared as they stood.

A right program gives the map that the fit's own client gives.
"""

import json

import cholla
import numpy as np
import pandas as pd
from _maps_common import Findings, accept_refusals, node, r, shell
from verdict import verdict

draw = np.random.default_rng(1)
table = pd.DataFrame({"lon": draw.uniform(5, 15, 100), "lat": draw.uniform(45, 55, 100)}).assign(copy=lambda it: it.lat)
table["value"] = 0.2 * table.lat + np.sin(table.lon) * np.cos(table.lat) + 0.3 * draw.standard_normal(100)
accept_refusals("but this data gives", "does not apply here")

findings = Findings(is_sound=True)
with node() as folder:
    table.to_csv(data := folder / "data.csv", index=False)

    def in_shell(fit):
        (folder / "fit.json").write_text(json.dumps(shell("fits", "follow", fit)))
        answer = shell("predict", data, "--fit", folder / "fit.json", "--at", data, "--out", folder / "map.csv")
        return answer and pd.read_csv(folder / "map.csv")["mean"].to_numpy()

    def of_python(**options):
        fit = cholla.Model(data, **options).fit(fixed={"smoothness": 0.5})
        return in_shell(fit.id), fit.predict(data).mean

    assert np.allclose(*of_python(covariates=["copy"], scale=["copy"])), "the control"
    findings.means("Python's trend in lat", *of_python(covariates=["lat"]))
    findings.means("Python's scale in lon", *of_python(scale=["lon"]))
    found = r(
        folder,
        'fit <- cholla(value ~ lat, "data.csv", fixed = c(smoothness = 0.5)); c(as.numeric(fit$id), predict(fit)$mean)',
    )
    findings.means("R's trend in lat", in_shell(int(found[0])), found[1:])
verdict(findings.is_bug, findings.seen)
