"""Under `spelling ignore`, a formula saw each label as its first row spells it, unless the bare column was compared
with another spelling. So the order of the rows decided the model (N59, P16).

Each term here marks the urban rows, however it gets at them, in a file and in a frame. One that knows both `Urban` and
`urban`, and tells them apart, must be refused. The right answers are by dense algebra."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, sites, survey, unless_refused
from verdict import verdict

table = survey(180).assign(kind=np.tile(["Urban", "rural", "road", "urban"], 45), one=1.0)
table["value"] += 5 * (is_urban := table["kind"].str.lower() == "urban")
cells = sites(4, 2).assign(kind=["URBAN", "Road", "urban", "rural"], one=1.0)
design = np.column_stack([np.ones(4), [1, 0, 1, 0]])
dense = Dense(table, design=np.column_stack([np.ones(180), is_urban]))
right, _ = dense.predict(cells, design)

IN_PYTHON = [
    'I(kind.values == "urban")',
    'I(kind.str.startswith("urb"))',
    'I(kind.str.contains("^urban$|suburban"))',
    'I(np.where(kind.astype(str) == "URBAN", one, 0))',
    'I(kind.str.upper() == "URBAN")',
    'center(kind.str.startswith("urb") * 1.0)',
    'C(kind.astype(str).replace("road", "rural"), contr.treatment("urban"))',
    'I(kind.astype(str).map({"urban": 1, "rural": 0, "road": 0}))',
]
IN_R = [
    'I(as.character(kind) %in% "urban")',
    'grepl("urb", kind)',
    'ifelse(as.character(kind) == "URBAN", one, 0)',
    'I(toupper(kind) == "URBAN")',
    'scale(1 * startsWith(as.character(kind), "urb"))',
    'relevel(factor(sub("road", "rural", kind)), "urban")',
]
# These are not known to go row by row, so they have no maps.
UNMAPPED = ['I(factor(kind) == "urban")', "shares[as.character(kind), 1]", "is_town(kind)"]
PRELUDE = """shares <- cbind(c(urban = 1, rural = 0, road = 0))
    is_town <- function(k) { k <- as.character(k); k == "URBAN" }
    reading <- list(spelling = "ignore")
    ignoring <- function(term, data) cholla(reformulate(term, "value"), data, fixed = p, reading = reading)
    forms <- list("data.csv", read.csv("data.csv"), read.csv("data.csv", stringsAsFactors = TRUE))
    means <- function(term) sapply(forms, function(it) predict(ignoring(term, it), "cells.csv")$mean)"""

accept_refusals("tells them apart")
findings = Findings()
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    cells.to_csv(folder / "cells.csv", index=False)

    def means(term, data):
        return cholla.Model(data, f"value ~ {term}", reading={"spelling": "ignore"}).predict(PARAMETERS, cells).mean

    for term in IN_PYTHON:
        for data in folder / "data.csv", table, table.astype({"kind": "category"}):
            findings.means(term, means(term, data), right)
    for term in IN_R:
        findings.means(term, r(folder, f"{PRELUDE}\nmeans('{term}')"), np.tile(right, 3))
    for term in UNMAPPED:
        for found in r(folder, f"{PRELUDE}\nsapply(forms, function(it) ignoring('{term}', it)$loglik)"):
            findings.loglik(term, found, dense.loglik)
    apart = 'I(kind.map({"Urban": 1, "urban": 2}).fillna(0))'
    findings.refusal(apart, unless_refused(lambda: means(apart, folder / "data.csv")))
    apart = 'I((kind == "Urban") + 2 * (kind == "urban"))'
    findings.refusal(apart, r(folder, f"{PRELUDE}\nmeans('{apart}')"))
verdict(findings.is_bug, findings.seen)
