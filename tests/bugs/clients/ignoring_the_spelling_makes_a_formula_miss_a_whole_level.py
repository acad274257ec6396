"""A file has `urban`, but for one `Urban` in its first row, and the mean has `kind %in% c("urban", "suburban")`. It is
refused, with the advice `spelling ignore`. That renames every `urban` to `Urban`, so the term is silently false in
all those rows, and another model is fitted. If the stray spelling comes later in the file, the model is right.
Python and R both do so.

It breaks P83, P97 and N97 (a formula that would miss rows by their spelling is refused), and P16 (the order of the
rows).

The cause: the reader gives merged labels the spelling of their first row, and nothing holds a formula's own text
against the spellings that were merged away.

A right program matches the formula's text as it does the cells, or refuses. In the control, the stray spelling is in
a later row.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, agrees, node, r, survey, unless_refused
from verdict import verdict

table = survey(180).assign(kind=np.tile(["urban", "suburban", "rural"], 60))
is_town = table["kind"] != "rural"
table["value"] += 2 * is_town
right = Dense(table, design=np.column_stack([np.ones(180), is_town])).loglik
accept_refusals("spelling", "spelt")

findings = Findings(is_sound=False)
with node() as folder:

    def logliks(stray_row):
        table.assign(kind=table["kind"].mask(table.index == stray_row, "Urban")).to_csv(
            folder / "data.csv", index=False
        )
        formula, reading = 'value ~ I(kind.isin(["urban", "suburban"]))', {"spelling": "ignore"}
        in_python = unless_refused(
            lambda: cholla.Model(folder / "data.csv", formula, reading=reading).loglik(PARAMETERS)
        )
        code = 'value ~ I(kind %in% c("urban", "suburban")), "data.csv", reading = list(spelling = "ignore")'
        return {"Python": in_python, "R": r(folder, f"cholla_likelihood({code})(p)")}

    assert all(agrees(found, right) for found in logliks(90).values()), "the control"
    for client, found in logliks(0).items():
        findings.loglik(client, found, right)
verdict(findings.is_bug, findings.seen)
