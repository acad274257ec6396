"""Python swaps the columns of an array of covariates if one's name is a word within an earlier one's."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, node, survey, unless_refused
from verdict import verdict

findings, covariates = Findings(), np.random.default_rng(1).random((120, 3))
table = survey(120)
table["value"] += 3 * covariates[:, 1]
design = np.column_stack([np.ones(120), covariates])
right = Dense(table, design=design).predict(table, design)[0]
with node():
    for first in "tmax", "temp.max", "temp max":
        model = cholla.Model(table.assign(**dict(zip([first, "rain", "temp"], covariates.T))), f"value ~ `{first}` + rain + temp")
        findings.means(first, unless_refused(lambda: model.predict(PARAMETERS, table[["x", "y"]].values, covariates).mean), right)
verdict(findings.is_bug, findings.seen)
