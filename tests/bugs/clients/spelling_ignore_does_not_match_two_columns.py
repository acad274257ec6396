"""A file has the land use of two years, with `Urban` beside `urban` in one column or both, and is read with `spelling
ignore`. The term `now != before` asks whether it has changed. That is either refused, with the advice to keep the
spellings, which gives a wrong term, or is wrong in silence.

The cause: each column is merged and tried by itself, and the other column's spellings are no candidates. It breaks
N59. A right program gives a label one spelling in both columns. The control has no capitals.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict

random = np.random.default_rng(1)
table = survey(180).assign(**{name: random.choice(["urban", "rural", "road"], 180) for name in ("now", "before")})
table["value"] += 5 * (has_changed := table["now"] != table["before"])
right = Dense(table, design=np.column_stack([np.ones(180), has_changed])).loglik

accept_refusals("spel", "constant or collinear")
findings = Findings(is_sound=False)
with node() as folder:

    def in_python():
        return cholla.Model(folder / "data.csv", "value ~ I(now != before)", reading={"spelling": "ignore"}).loglik(
            PARAMETERS
        )

    def logliks(rows):
        rows.to_csv(folder / "data.csv", index=False)
        in_r = 'cholla_likelihood(value ~ I(now != before), "data.csv", reading = list(spelling = "ignore"))(p)'
        return {"Python": unless_refused(in_python), "R": r(folder, in_r)}

    assert all(abs(found - right) < 1e-6 for found in logliks(table).values()), "the control"
    for client, found in logliks(table.assign(now=table["now"].replace("urban", "Urban"))).items():
        findings.loglik(f"{client}, `Urban` now and `urban` before", found, right)
verdict(findings.is_bug, findings.seen)
