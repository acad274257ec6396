"""A Python fit with `np.log1p` of truth values, which earlier releases saved, cannot predict. Nor can an R fit with a `.` in its `coords`.
And an R fit that an earlier release saved after `anova` keeps what that had worked out."""

from unittest import mock

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, node, r, survey, unless_refused
from cholla.terms import Formula
from verdict import verdict

findings, table = Findings(is_sound=True), survey(80).assign(wet=np.arange(80) % 3 == 0)
design, new = np.c_[np.ones(80), table.wet], table.assign(x=table.x + 500)
with node() as folder:
    # Earlier releases had no such check.
    with mock.patch.object(Formula, "check_arithmetic"):
        cholla.Model(table, "value ~ np.log1p(wet)").fit(fixed=PARAMETERS).save(folder / "fit")
    right = Dense(table, design=design).predict(new, design)[0]
    findings.means("a saved fit", unless_refused(lambda: cholla.load(folder / "fit").predict(new).mean), right)
    # A right program does not work out new truths in half precision where the data had doubles.
    model = cholla.Model(table.assign(wet=1.0 * table.wet, value=table.value + 1e4 * table.wet), "value ~ np.log1p(wet)")
    if (found := unless_refused(lambda: model.predict(PARAMETERS, new).mean)) is not None:
        findings.means("control, new truths", found, right + 1e4 * table.wet.to_numpy())

    table.assign(wet=1 * table.wet).to_csv(folder / "d.csv", index=False)
    head = 'd <- read.csv("d.csv"); '
    found = r(folder, head + 'predict(cholla(value ~ 1, d, coords = ~ . - value - wet, fixed = p), data.frame(x = d$x + 500, y = d$y))$mean')
    findings.means("a dot in coords", found, Dense(table).predict(new)[0])
    fit = 'cholla(value ~ strip, transform(d, strip = cut(x, 12)), fixed = p[c("smoothness", "range")])'
    found = r(folder, head + f'old <- {fit}; old$memo$cells <- list(); old$memo$restricted <- old; c(confint(old)[2, ], confint({fit})[2, ])')
    findings.means("a stale memo", found[:2], found[2:])
verdict(findings.is_bug, findings.seen)
