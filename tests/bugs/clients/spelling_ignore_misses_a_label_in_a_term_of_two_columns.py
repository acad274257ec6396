"""A file has `Urban` beside `urban` and `Winter` beside `winter`, and is read with `spelling ignore`, as its refusal
advises. One term asks about both columns: `(kind != "rural") & (season == "winter")`. If the first rows have the
capitals, every rural row counts as not rural. Python and R fit and map so in silence.

The cause: the columns are tried one after the other. While `kind` is tried, `season` still says `Winter`, so the
term is false under every spelling, none is known, and `Rural` stays. It breaks N59 and P16: the order of the rows
decides the model. A right program matches the labels or refuses. In the control the rows are reversed, so the first
ones have no capitals.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, sites, survey, unless_refused
from verdict import verdict

table = survey(180).assign(
    kind=np.tile(["urban", "rural", "road"], 60), season=np.tile(["winter"] * 3 + ["summer"] * 3, 30)
)
table["value"] += 5 * (is_heated := (table["kind"] != "rural") & (table["season"] == "winter"))
cells = sites(6, 2).assign(kind=table["kind"][:6], season=table["season"][:6])
right, _ = Dense(table, design=np.column_stack([np.ones(180), is_heated])).predict(
    cells, np.column_stack([np.ones(6), is_heated[:6]])
)
for name in "kind", "season":
    table.loc[:5, name] = table.loc[:5, name].str.title()

accept_refusals("spel")
findings = Findings(is_sound=False)
with node() as folder:
    cells.to_csv(folder / "cells.csv", index=False)

    def in_python():
        formula = 'value ~ I((kind != "rural") & (season == "winter"))'
        model = cholla.Model(folder / "data.csv", formula, reading={"spelling": "ignore"})
        return model.predict(PARAMETERS, folder / "cells.csv").mean

    def means(rows):
        rows.to_csv(folder / "data.csv", index=False)
        in_r = """f <- value ~ I(kind != "rural" & season == "winter")
            predict(cholla(f, "data.csv", fixed = p, reading = list(spelling = "ignore")), "cells.csv")$mean"""
        return {"Python": unless_refused(in_python), "R": r(folder, in_r)}

    assert all(np.abs(found - right).max() < 1e-4 for found in means(table[::-1]).values()), "the control"
    for client, found in means(table).items():
        findings.means(client, found, right)
verdict(findings.is_bug, findings.seen)
