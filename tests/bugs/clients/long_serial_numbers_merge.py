"""Serial numbers of 16 digits or more were rounded within a formula, or beside a gap, so labels merged in silence
(P97).

A right client keeps their digits, or refuses where it has only doubles.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict

accept_refusals("has lost digits", "digits that its numbers have lost", "more digits than a formula can keep")


def in_r(formula, path, more=""):
    return r(folder, f'cholla_likelihood(value ~ {formula}, "{path}"{more})(p)')


nth, findings = np.arange(60) % 6, Findings()
table, design = survey(60).assign(id=2**60 + 129 * nth), np.eye(2)[nth % 2]
right = Dense(table, design=design).predict(table, design)[0]
with node() as folder:
    table.to_csv(folder / "long.csv")
    table.to_parquet(folder / "long.parquet")
    table.assign(id=2 * 10**15 + nth).to_parquet(folder / "short.parquet")
    table.assign(id=[f"8949020000123456780{it}" for it in nth]).to_csv(folder / "longer.csv")
    for path in folder / "long.csv", folder / "long.parquet":
        model = cholla.Model(path, "value ~ C(id % 2)")
        findings.means(path.name, model.predict(PARAMETERS, path).mean, right)
    findings.refusal("doubles at new sites", unless_refused(lambda: model.predict(PARAMETERS, table.astype(float))))
    findings.refusal(
        "20 digits", unless_refused(lambda: cholla.Model(folder / "longer.csv", "value ~ C(id.astype(str))"))
    )
    found = model.predict(PARAMETERS, table, draws=2)
    for labels in [np.nan, *table.id[1:]], np.ma.array(table.id, mask=np.arange(60) == 0):
        findings.note((count := len(found.regions(labels))) != 6, f"{count} of 6 regions")
    findings.refusal("regions as doubles", unless_refused(lambda: found.regions(table.id * 1.0)))
    findings.refusal("groups as doubles", unless_refused(lambda: model.validate(PARAMETERS, groups=table.id * 1.0)))

    findings.loglik("R, I()", in_r(1, "short.parquet", ", replicate = ~ I(id)"), Dense(table, replicate="id").loglik)
    findings.refusal("R, a remainder", in_r("I(id %% 3)", "long.csv"))
    findings.refusal("R, I()", in_r(1, "long.csv", ", replicate = ~ I(id)"))
    code = 'd <- read.csv("long.csv"); nrow(cholla_validate(cholla(value ~ 1, d, fixed = p), groups = d$id)$rows)'
    findings.refusal("R, groups", r(folder, code))
    table.assign(id=1_700_000_000_123_456_789 + 3600 * 10**9 * nth).to_csv(folder / "hours.csv")
    right = Dense(table, design=np.vander(nth, 2)).loglik
    findings.loglik("R, nanoseconds", in_r("I(id %/% 3.6e12 - 472222)", "hours.csv"), right)
    found = cholla.Model(folder / "hours.csv", "value ~ I(id // 3.6e12 - 472222)").loglik(PARAMETERS)
    findings.loglik("Python, nanoseconds", found, right)
verdict(findings.is_bug, findings.seen)
