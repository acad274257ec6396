"""Under `spelling ignore`, the data's labels are respelt as any string in the expression that reads them, even one
that is its result. In `ifelse(startsWith(kind, "urb"), "Urban", "Other")`, `urban` becomes `Urban`, which no longer
starts so. Python and R then fit and map those rows as "Other", in silence. 5f7bdd7f was right.

The cause: `texts_beside` (terms.py, formulas.R) takes every string for a label. It breaks N59. In the control,
spellings are not ignored, and the data has only one of each label."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, node, r, sites, survey
from verdict import verdict

table = survey(180).assign(kind=np.tile(["urban", "urban background", "rural"], 60))
table["value"] += 5 * (is_urban := table["kind"] != "rural")
cells = sites(5, 2).assign(kind="urban")
right, _ = Dense(table, design=np.column_stack([np.ones(180), is_urban])).predict(cells, np.ones((5, 2)))

findings = Findings()
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    cells.to_csv(folder / "cells.csv", index=False)

    def means(spelling):
        formula = 'value ~ C(kind.str.startswith("urb").map({True: "Urban", False: "Other"}))'
        model = cholla.Model(folder / "data.csv", formula, reading={"spelling": spelling})
        in_r = f"""f <- value ~ ifelse(startsWith(kind, "urb"), "Urban", "Other")
            predict(cholla(f, "data.csv", fixed = p, reading = list(spelling = "{spelling}")), "cells.csv")$mean"""
        return {"Python": model.predict(PARAMETERS, folder / "cells.csv").mean, "R": r(folder, in_r)}

    assert all(np.abs(found - right).max() < 1e-4 for found in means("keep").values()), "the control"
    for client, found in means("ignore").items():
        findings.means(client, found, right)
verdict(findings.is_bug, findings.seen)
