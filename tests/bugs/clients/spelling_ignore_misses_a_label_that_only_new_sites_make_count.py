"""A file has `Rural` beside `rural`, and is read with `spelling ignore`. The term `(kind != "rural") * traffic` is to
give rural sites no effect of traffic. The rural monitors are far from roads, so their `traffic` is 0, but rural
cells of the map have some. Those cells, which say `rural` just as the formula does, get the whole effect of
traffic, in silence.

The cause: a spelling is tried only on the data's rows. Those give 0 under any, so `Rural` stays, and new sites are
then given the data's spelling without a trial of their own. It breaks N59 and P16. A right program matches the
label or refuses. In the control the rows are reversed, so the first one says `rural`.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, sites, survey, unless_refused
from verdict import verdict

table = survey(180).assign(kind=np.tile(["rural", "urban", "road"], 60))
table["traffic"] = (table["kind"] != "rural") * np.random.default_rng(3).random(180)
table["value"] += 5 * table["traffic"]
cells = sites(5, 2).assign(kind="rural", traffic=0.8)
right, _ = Dense(table, design=np.column_stack([np.ones(180), table["traffic"]])).predict(
    cells, np.tile([1, 0], (5, 1))
)
table.loc[0, "kind"] = "Rural"

accept_refusals("spel")
findings = Findings(is_sound=False)
with node() as folder:
    cells.to_csv(folder / "cells.csv", index=False)

    def in_python():
        model = cholla.Model(
            folder / "data.csv", 'value ~ I((kind != "rural") * traffic)', reading={"spelling": "ignore"}
        )
        return model.predict(PARAMETERS, folder / "cells.csv").mean

    def means(rows):
        rows.to_csv(folder / "data.csv", index=False)
        in_r = """f <- value ~ I((kind != "rural") * traffic)
            predict(cholla(f, "data.csv", fixed = p, reading = list(spelling = "ignore")), "cells.csv")$mean"""
        return {"Python": unless_refused(in_python), "R": r(folder, in_r)}

    assert all(np.abs(found - right).max() < 1e-4 for found in means(table[::-1]).values()), "the control"
    for client, found in means(table).items():
        findings.means(client, found, right)
verdict(findings.is_bug, findings.seen)
