"""A factor takes its label from one of two columns, as `ifelse(is_new, now, before)`. One column is written `Urban` and
the other `urban`. Under `spelling ignore` it gets six levels for three, and other means, in silence (N59).

The cause: columns share their spellings only if the term compares them (`_compared` in spellings.py, and its twin in
spellings.R). A right program gives the means of the clean file, which is the control, or refuses.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, accept_refusals, node, r, sites, survey, unless_refused
from verdict import verdict

KINDS, random = ["urban", "rural", "road"], np.random.default_rng(1)


def labelled(rows):
    now, before = (random.choice(KINDS, len(rows)) for _ in range(2))
    return rows.assign(now=now, before=before, h=random.random(len(rows)))


clean, cells = labelled(survey(90)), labelled(sites(30, 2))
clean["value"] += random.normal(size=len(clean))
accept_refusals("spel")
findings = Findings(is_sound=False)
with node() as folder:
    cells.to_csv(folder / "cells.csv", index=False)

    def in_python():
        formula = "value ~ C(now.where(h > 0.5, before))"
        model = cholla.Model(folder / "data.csv", formula, reading={"spelling": "ignore"})
        return np.asarray(model.predict(PARAMETERS, cells).mean)

    def in_r():
        code = """f <- value ~ ifelse(h > 0.5, now, before)
            predict(cholla(f, "data.csv", fixed = p, reading = list(spelling = "ignore")), "cells.csv")$mean"""
        return r(folder, code)

    clean.to_csv(folder / "data.csv", index=False)
    right = in_python()
    assert abs(in_r() - right).max() < 1e-4, "the control"
    clean.assign(before=clean["before"].str.title()).to_csv(folder / "data.csv", index=False)
    findings.means("Python", unless_refused(in_python), right)
    findings.means("R", in_r(), right)
verdict(findings.is_bug, findings.seen)
