"""A fit's nuggets follow their kinds of sensor in a mapping too, as in `fixed=fit.parameters._asdict()`."""

import pickle

import cholla
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, survey, unless_refused
from verdict import verdict

accept_refusals("the fit has no nugget for 'd'")

findings, table = Findings(), survey(60).assign(kind=["a", "b", "c"] * 20, noise=[0, 0.2, 0.5] * 20)
with node():
    fit = cholla.Model(table, nugget_by="kind").fit(fixed=PARAMETERS | {"nugget2": 0.21, "nugget3": 0.51})
    fixed = pickle.loads(pickle.dumps({**fit.parameters._asdict()}))
    others = cholla.Model(table.replace("a", "d"), nugget_by="kind")
    findings.refusal("another kind", unless_refused(lambda: others.fit(fixed=fixed)))
    if not findings.is_bug:
        later = table[table.kind != "a"]
        findings.loglik("fewer", cholla.Model(later, nugget_by="kind").fit(fixed=fixed).loglik, Dense(later).loglik)
verdict(findings.is_bug, findings.seen)
