"""As a series, an array, R's vector or `--fix`, a fit's estimates went to the other pollutant or kind of sensor (P22,
P122).
"""

import json

import cholla
import numpy as np
import pandas as pd
from _maps_common import Findings, accept_refusals, node, r, shell, survey, unless_refused
from verdict import verdict

accept_refusals("was estimated for", "the fit has its pollutants in the order")

FIXED = {"range": 15e3, "smoothness": 1.5, "nugget": 1 / 30}
IN_R = 'd <- read.csv("data.csv"); held <- c(range = 15e3, smoothness = 1.5, nugget = 1 / 30)'

findings, table = Findings(), survey(60).rename(columns={"value": "pm"}).assign(kind=list("abc") * 20)
table["no2"] = 10 * table.pm + np.random.default_rng(3).normal(0, 3, 60)
with node() as folder:
    table.to_csv(data := folder / "data.csv", index=False)
    same, swapped = cholla.Model(table, ["pm", "no2"]), cholla.Model(table, ["no2", "pm"])
    fit = same.fit(fixed=FIXED)
    assert swapped.fit(fixed=FIXED).parameters.scale2 < 1 < fit.parameters.scale2
    for bare in (
        pd.Series(fit.parameters._asdict()),
        np.array(fit.parameters),
        json.loads(json.dumps(fit.parameters._asdict())),
    ):
        assert np.isclose(same.loglik(bare), fit.loglik)
        findings.refusal(type(bare).__name__, unless_refused(lambda bare=bare: swapped.loglik(bare)))

    fitted = f'{IN_R}; q <- coef(cholla(cbind(pm, no2) ~ 1, d, fixed = held), "covariance")'
    sound = "c(cholla(cbind(pm, no2) ~ 1, d, fixed = q)$loglik, cholla(cbind(no2, pm) ~ 1, d, fixed = held)$loglik)"
    assert len(r(folder, f"{fitted}; {sound}")) == 2
    findings.refusal(
        "R, fixed", r(folder, f'{fitted}; cholla(cbind(no2, pm) ~ 1, d, fixed = c(held, q["scale2"]))$loglik')
    )
    findings.refusal("R, a point", r(folder, f"{fitted}; cholla_likelihood(cbind(no2, pm) ~ 1, d)(unname(q))"))
    fitted = f"{IN_R}; q <- cholla(no2 ~ 1, d, nugget_by = ~ kind, fixed = held)$parameters"
    fewer = 'cholla(no2 ~ 1, d[d$kind != "a", ], nugget_by = ~ kind, fixed = q[names(q) != "nugget3"])$loglik'
    findings.refusal("R, fewer kinds", r(folder, f"{fitted}; {fewer}"))

    saved = shell("fit", data, "--value=pm,no2", "--fix=range=15e3,smoothness=1.5")
    (folder / "fit.json").write_text(json.dumps(saved))
    again = "fit", data, "--start", folder / "fit.json", f"--fix=smoothness=1.5,scale2={saved['parameters']['scale2']}"
    assert shell(*again)
    findings.refusal("shell", shell(*again, "--value=no2,pm"))
verdict(findings.is_bug, findings.seen)
