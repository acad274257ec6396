"""A file has both `Urban` and `urban`, and is read with `spelling ignore`, as its refusal advises. The formula asks
whether `as.character(kind)`, or `kind.astype(str)`, is among "urban" and "road". If the first row says `Urban`, all
those rows count as neither, even the ones that say `urban`. Python and R fit and map so in silence.

The cause: labels get their first row's spelling, and only those that the bare column is compared with are respelt.
It breaks N59 and P16: the order of the rows decides the
model. A right program matches the label or refuses. In the control the first row says `urban`."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, sites, survey, unless_refused
from verdict import verdict

table = survey(180).assign(kind=np.tile(["Urban", "rural", "road", "urban"], 45))
table["value"] += 5 * (is_built := table["kind"] != "rural")
cells = sites(5, 2).assign(kind="urban")
right, _ = Dense(table, design=np.column_stack([np.ones(180), is_built])).predict(cells, np.ones((5, 2)))

accept_refusals("spel")
findings = Findings(is_sound=False)
with node() as folder:
    cells.to_csv(folder / "cells.csv", index=False)

    def in_python():
        formula = 'value ~ I(kind.astype(str).isin(["urban", "road"]))'
        model = cholla.Model(folder / "data.csv", formula, reading={"spelling": "ignore"})
        return model.predict(PARAMETERS, folder / "cells.csv").mean

    def means(rows):
        rows.to_csv(folder / "data.csv", index=False)
        in_r = """f <- value ~ I(as.character(kind) %in% c("urban", "road"))
            predict(cholla(f, "data.csv", fixed = p, reading = list(spelling = "ignore")), "cells.csv")$mean"""
        return {"Python": unless_refused(in_python), "R": r(folder, in_r)}

    assert all(np.abs(found - right).max() < 1e-4 for found in means(table[::-1]).values()), "the control"
    for client, found in means(table).items():
        findings.means(client, found, right)
verdict(findings.is_bug, findings.seen)
