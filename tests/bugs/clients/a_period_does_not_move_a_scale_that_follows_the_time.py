"""A period does not move a scale that follows the time.

With `--time day --scale day`, `--period` was refused, or gave every day the scale of the cells' own `day`. That
broke P141, P99.

Cause: the list of columns that follow from the time had the mean's terms, and not the scale's.

A right program gives each day its own scale.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import FLAGS, PARAMETERS, Findings, accept_refusals, node, shell, sites, survey
from verdict import verdict

table, cells = survey(200).assign(day=np.random.default_rng(1).integers(1, 11, 200)), sites(6, 2)
FURTHER = {"time_range": 4, "scale_day": 0.15}
accept_refusals("no column is named `day`")

findings = Findings(is_sound=True)
with node() as folder:
    model = cholla.Model(table, covariance="spacetime", time="day", scale=["day"])
    right = np.mean([model.predict(PARAMETERS | FURTHER, cells.assign(day=day)).mean for day in range(1, 11)], axis=0)

    def period(name, new):
        table.rename(columns={"day": name}).to_csv(folder / "data.csv", index=False)
        new.rename(columns={"day": name}).to_csv(folder / "cells.csv", index=False)
        flags = [
            "--covariance=spacetime",
            f"--time={name}",
            f"--scale={name}",
            f"--with=time_range=4,scale_{name}=0.15",
        ]
        where = ["--at", folder / "cells.csv", "--period=1,10", "--out", folder / "map.csv"]
        return (
            shell("predict", folder / "data.csv", *FLAGS, *flags, *where)
            and pd.read_csv(folder / "map.csv")["mean"].to_numpy()
        )

    assert np.abs(period("time", cells.assign(day=1)) - right).max() < 1e-4, "the control"
    findings.means("cells without a day", period("day", cells), right)
    findings.means("cells with a day", period("day", cells.assign(day=1)), right)
verdict(findings.is_bug, findings.seen)
