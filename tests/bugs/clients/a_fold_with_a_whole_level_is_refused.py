"""A validation fails if one fold holds all the rows of a level, as spatial blocks often do. It says that a covariate is constant, and to drop it.

Leave-one-out leaves such a row unscored. A right validation does so too, and predicts the fold's other rows. That is P26.
"""

import warnings

import cholla
import numpy as np
import pandas as pd
from _maps_common import FLAGS, PARAMETERS, Dense, Findings, accept_refusals, node, r, shell, survey, unless_refused
from verdict import verdict

accept_refusals("no row can be predicted")

warnings.simplefilter("ignore")
data, findings, row = survey(), Findings(is_sound=True), np.arange(300)
# The first level lies within one station, and the last within another.
data = data.assign(station=row % 3, soil=np.select([row % 30 == 0, row % 30 == 1, row % 2 == 0], ["bog", "silt", "clay"], "sand"), height=np.sin(row))
is_rare, right = data.soil.isin(["bog", "silt"]), np.zeros(300)
for station in range(3):
    is_held = data.station == station
    design = pd.get_dummies(data.soil)[data.soil[~is_held].unique()].assign(height=data.height)
    right[is_held] = Dense(data[~is_held], design=design[~is_held]).predict(data[is_held], design[is_held])[0]

with node() as folder:
    data.to_csv(folder / "data.csv", index=False)
    validate = lambda group: shell("validate", folder / "data.csv", *FLAGS, "--covariates", "soil,height", "--group", group, "--out", folder / "out.csv")
    model = cholla.Model(data, "value ~ soil + height")
    in_r = """means <- cholla_validate(cholla(value ~ soil + height, "data.csv", fixed = p), groups = read.csv("data.csv")${})$rows$mean
        replace(means, is.na(means), NaN)"""
    found = {
        "the shell": validate("station") and pd.read_csv(folder / "out.csv")["mean"],
        "Python": unless_refused(lambda: model.validate(PARAMETERS, groups="station").rows["mean"]),
        "R": r(folder, in_r.format("station")),
    }
    for door, means in found.items():
        findings.means(door, None if means is None else means[~is_rare], right[~is_rare])
        scored = 0 if means is None else np.isfinite(means[is_rare]).sum()
        findings.note(scored, f"{scored} rows of the rare levels are scored")
    findings.refusal("folds by level, the shell", validate("soil"))
    findings.refusal("Python", unless_refused(lambda: model.validate(PARAMETERS, groups="soil")))
    findings.refusal("R", r(folder, in_r.format("soil")))
verdict(findings.is_bug, findings.seen)
