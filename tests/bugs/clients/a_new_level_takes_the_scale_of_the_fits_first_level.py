"""A new level takes the scale of the fit's first level.

In the shell and Python, a later file whose first level was new got the scale of the fit's first level. A file that
lacked a level was refused. That broke P22, P83.

Cause: the record named a factor's terms, which leave out its first level.

A right program refuses the new level.
"""

import json

import cholla
import numpy as np
from _maps_common import FLAGS, PARAMETERS, Findings, accept_refusals, node, shell, sites, survey, unless_refused
from verdict import verdict

table = survey(200).assign(kind=np.random.default_rng(3).choice(["background", "traffic"], 200))
table["value"] = 3 + (table.value - 3) * np.where(table.kind == "traffic", 1.3, 1)
accept_refusals("does not apply here", "level")

findings = Findings(is_sound=False)
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    fixed = ",".join(flag.removeprefix("--") for flag in FLAGS)
    (folder / "fit.json").write_text(json.dumps(shell("fit", folder / "data.csv", "--scale", "kind", "--fix", fixed)))
    fit = cholla.Model(table, scale=["kind"]).fit(fixed=PARAMETERS)

    def maps(kind):
        other, new = table.replace({"kind": {"background": kind}}), sites(5, 2).assign(kind=kind)
        other.to_csv(folder / "other.csv", index=False)
        new.to_csv(folder / "new.csv", index=False)
        in_shell = shell("predict", folder / "other.csv", "--fit", folder / "fit.json", "--at", folder / "new.csv")
        try:
            in_python = unless_refused(lambda: cholla.Model(other, scale=["kind"]).predict(fit.parameters, new))
        except AssertionError as refusal:
            assert "by name or in order" in str(refusal), refusal
            in_python = None
        return {"the shell": in_shell, "Python": in_python}

    assert all(it is not None for it in maps("background").values()), "the control"
    assert all(it is None for it in maps("works").values()), "the control"
    for client, found in maps("industrial").items():
        findings.refusal(f"{client}, for a kind that the fit never saw", found)
verdict(findings.is_bug, findings.seen)
