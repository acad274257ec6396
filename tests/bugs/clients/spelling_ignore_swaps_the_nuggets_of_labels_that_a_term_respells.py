"""Under `spelling ignore`, the spelling that a term of the mean got was also that of `nugget_by`. So `low` became
`Low`, came before `high`, and took its nugget, even if the term only returned that string (N59, P101).

A right program gives the log-likelihood that the same model has without the option."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, node, r, survey
from verdict import verdict

IN_PYTHON = ['C(np.where(kind == "high", "High", "Low"))', 'I(kind == "Low")']
IN_R = ['ifelse(kind == "high", "High", "Low")', 'I(kind == "Low")']
table = survey(180).assign(kind=np.resize(["high", "low"], 180), batch="a")
untidy = table.assign(kind=np.resize(["high", "low", "HIGH", "LOW"], 180))
parameters = PARAMETERS | {"nugget2": 1.0}

findings = Findings()
with node() as folder:
    untidy.to_csv(folder / "data.csv", index=False)
    right = cholla.Model(table, "value ~ kind", nugget_by="kind").loglik(parameters)
    for term in IN_PYTHON:
        for data in table, untidy, untidy.astype({"kind": "category"}), folder / "data.csv":
            model = cholla.Model(data, f"value ~ {term}", nugget_by="kind", reading={"spelling": "ignore"})
            findings.loglik(term, model.loglik(parameters), right)
    for term in IN_R:
        code = f"""fit <- function(data, kinds) cholla(
                value ~ {term}, data, nugget_by = kinds, fixed = c(p, nugget2 = 1), reading = list(spelling = "ignore")
            )$loglik
            forms <- list("data.csv", read.csv("data.csv"), read.csv("data.csv", stringsAsFactors = TRUE))
            c(sapply(forms, fit, ~kind), sapply(forms, fit, ~ kind:batch))"""
        for found in r(folder, code):
            findings.loglik(term, found, right)
verdict(findings.is_bug, findings.seen)
