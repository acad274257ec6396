"""`cholla fits follow ID --json` prints a fit that Python or R opened, and `predict --fit` applies it to other columns.

Such a fit has no `data`, so the shell guesses the columns from the file (`SavedFit::read` in
crates/cholla/src/cli/given.rs). A range in metres is then taken for km between `lon` and `lat`, and variances of
logarithms for those of the values. data.md says that a fit for other kinds of sites is refused. Nothing warns.

A right program gives Python's map, or refuses. In the control the fit is of the columns that the shell would guess.
"""

import json

import cholla
import numpy as np
from _maps_common import accept_refusals, node, shell, sites, survey
from verdict import verdict

accept_refusals("the fit is of `log(value)`")


def with_degrees(table):
    named = table.rename(columns={"x": "east", "y": "north"})
    return named.assign(lon=9 + (table.x - 500e3) / 72e3, lat=49.65 + (table.y - 5500e3) / 111.2e3)


def error(folder, formula, **options):
    """The largest error of the shell's standard errors, as a factor, or 1 if it refuses."""
    fit = cholla.Model(folder / "data.csv", formula, **options).fit(fixed={"smoothness": 1.5})
    (folder / "fit.json").write_text(json.dumps(shell("fits", "follow", fit.id)))
    found = shell("predict", folder / "data.csv", "--fit", folder / "fit.json", "--at", folder / "new.csv")
    if found is None:
        return 1
    right = cholla.Model(folder / "data.csv", **options).fit(fixed={"smoothness": 1.5}).predict(folder / "new.csv")
    return np.exp(np.abs(np.log(found["prediction"]["variance"] / right.variance))).max() ** 0.5


with node() as folder:
    with_degrees(survey(200).assign(value=lambda it: 10 + it.value)).to_csv(folder / "data.csv", index=False)
    with_degrees(sites(50, 2)).to_csv(folder / "new.csv", index=False)
    assert error(folder, "value") < 1.01, "the control"
    errors = {
        "metres": error(folder, "value", coordinates=["east", "north"]),
        "logarithms": error(folder, "log(value) ~ 1"),
    }
seen = [f"a fit in {what} gives standard errors off by a factor of {it:.1f}" for what, it in errors.items()]
verdict(max(errors.values()) > 1.01, "; ".join(seen))
