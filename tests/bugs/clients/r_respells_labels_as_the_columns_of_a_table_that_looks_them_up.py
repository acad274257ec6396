"""Under `spelling ignore`, R respells the data's labels as things that are no labels. 5f7bdd7f fitted all of these.

- In `shares[kind, "Urban"]`, the labels are the frame's row names. `urban` is respelt as its column `Urban`, and is
  then not found.
- An own function recodes its argument before it compares it with "Urban". `urban` is respelt, and counts as "Other".
- An own function takes the column through `...`, and the fit ends in an internal error.

The cause: `compared_with` (formulas.R) takes `names()` of anything that is indexed, follows an argument past an
assignment to it, and has no name for one in `...`. It breaks N59 and B1. In the control spellings are kept; the data
has only one of each label."""

import numpy as np
from _maps_common import Dense, Findings, node, r, survey
from verdict import verdict

table = survey(180).assign(kind=np.tile(["urban", "urban background", "rural", "road"], 45))
share = table["kind"].map({"urban": 1, "urban background": 1, "rural": 0, "road": 0})
table["value"] += 5 * share
right = Dense(table, design=np.column_stack([np.ones(180), share])).loglik

PRELUDE = """shares <- data.frame(Urban = c(1, 1, 0, 0), row.names = c("urban", "urban background", "rural", "road"))
    is_town <- function(k) { k <- ifelse(startsWith(k, "urb"), "Urban", "Other"); k == "Urban" }
    starts <- function(...) startsWith(paste(...), "urb")"""

findings = Findings()
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)

    def loglik(term, spelling):
        fit = f'cholla(value ~ {term}, "data.csv", fixed = p, reading = list(spelling = "{spelling}"))'
        return r(folder, f"{PRELUDE}\ntryCatch({fit}$loglik, error = function(error) NULL)")

    for term in 'shares[kind, "Urban"]', "is_town(kind)", "starts(kind)":
        assert abs(loglik(term, "keep")[0] / right - 1) < 1e-8, "the control"
        findings.loglik(term, loglik(term, "ignore"), right)
verdict(findings.is_bug, findings.seen)
