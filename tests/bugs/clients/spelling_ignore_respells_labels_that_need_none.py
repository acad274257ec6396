"""Under `spelling ignore`, a label took the spelling of any string in the formula that matched it. So `urban` began
with "urban ", and `low` became `LOW`, which swapped two nuggets. Two terms that agreed on a label were refused, and a
pattern within `relevel()` was missed (N59, P16, P101).

A right program gives the log-likelihood that tidy labels have without the option."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict

TIDY = ["urban", "urban traffic", "rural", "road"]
UNTIDY = ["Urban", "urban traffic", "rural", "Road", "urban", "road"]
# The labels, whether they choose the nugget, and the term in Python and R.
CASES = [
    (TIDY, False, 'I(kind.str.startswith("urban "))', 'startsWith(kind, "urban ")'),
    (["high", "low"], True, 'I(kind.str.upper() == "LOW")', 'I(toupper(kind) == "LOW")'),
    (
        TIDY,
        False,
        'I(kind == "urban") + I(kind.str.upper() == "URBAN"):h',
        'I(kind == "urban") + I(toupper(kind) == "URBAN"):h',
    ),
    (UNTIDY, False, 'I(kind == "urban"):h + C(kind.str.lower())', 'I((kind == "urban") * h) + factor(tolower(kind))'),
    (UNTIDY, False, None, 'relevel(factor(ifelse(grepl("roa", kind), "rural", kind)), "urban")'),
]


def loglik(data, term, has_kinds, **options):
    model = cholla.Model(data, f"value ~ {term}", nugget_by="kind" if has_kinds else None, **options)
    return model.loglik(PARAMETERS | ({"nugget2": 1.0} if has_kinds else {}))


accept_refusals("tells them apart")
findings = Findings()
with node() as folder:
    for labels, has_kinds, in_python, in_r in CASES:
        table = survey(180).assign(kind=np.resize(labels, 180), h=np.random.default_rng(3).random(180))
        tidy = table.assign(kind=table["kind"].str.lower())
        table.to_csv(folder / "data.csv", index=False)
        tidy.to_csv(folder / "tidy.csv", index=False)
        if in_python:
            found = unless_refused(lambda: loglik(table, in_python, has_kinds, reading={"spelling": "ignore"}))  # noqa: B023
            findings.loglik(in_python, found, loglik(tidy, in_python, has_kinds))
        options = "nugget_by = ~kind, fixed = c(p, nugget2 = 1)" if has_kinds else "fixed = p"
        code = f"""fit <- function(data, ...) cholla(value ~ {in_r}, data, {options}, ...)
            fit("data.csv", reading = list(spelling = "ignore"))$loglik - fit("tidy.csv")$loglik"""
        findings.means(in_r, r(folder, code), 0)
verdict(findings.is_bug, findings.seen)
