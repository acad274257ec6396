"""A fit of `pm,no2` is applied to `no2,pm` in silence, so each pollutant gets the other's variance and nugget (P22,
P122). Users swap them since `validate` and `predict` go by the first. A right program follows the names, or refuses.
"""

import json

import cholla
import numpy as np
from _maps_common import Findings, accept_refusals, node, shell, sites, survey, unless_refused
from verdict import verdict

accept_refusals("the fit has its pollutants in the order")

FIXED = {"range": 15e3, "smoothness": 1.5, "nugget": 0.01, "nugget2": 9.0, "scale2": 10.0, "correlation": 0.7}


def in_shell(*flags):
    found = shell("predict", data, "--fit", folder / "fit.json", "--at", new, *flags)
    return found and found["prediction"]["mean"]


def in_python(pair):
    return unless_refused(lambda: cholla.Model(data, pair).predict(fit.parameters, new).mean)


findings = Findings()
with node() as folder:
    data, new, table = folder / "data.csv", folder / "new.csv", survey(80).rename(columns={"value": "pm"})
    table.assign(no2=10 * table.pm + np.random.default_rng(3).normal(0, 3, 80)).to_csv(data, index=False)
    sites(20, 2).assign(pollutant="no2").to_csv(new, index=False)
    fixed = ",".join(f"{name}={value}" for name, value in FIXED.items())
    (folder / "fit.json").write_text(json.dumps(shell("fit", data, "--value=pm,no2", "--fix", fixed)))
    fit = cholla.Model(data, ["pm", "no2"]).fit(fixed=FIXED)
    right = np.asarray(fit.predict(new).mean)
    assert np.allclose(in_shell("--value=pm,no2"), right) and np.allclose(in_python(["pm", "no2"]), right)
    findings.refusal("shell", in_shell("--value=no2,pm"))
    findings.refusal("Python", in_python(["no2", "pm"]))
    swapped = cholla.Model(data, ["no2", "pm"])
    findings.refusal("as fixed", unless_refused(lambda: swapped.fit(fixed={**fit.parameters._asdict()})))
verdict(findings.is_bug, findings.seen)
