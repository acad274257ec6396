"""The shell's scale ignores that a column is a factor.

`--factors zone --scale zone` fitted a trend in the zones' numbers, and refused codes such as 01. That broke P83,
P97.

Cause: the scale's columns were added without the declared factors.

A right program takes a declared factor for a factor in the scale too.
"""

import numpy as np
from _maps_common import FLAGS, Findings, accept_refusals, node, shell, survey
from verdict import verdict

zones = np.random.default_rng(3).integers(0, 3, 300)
table = survey(300)
table["value"] = 3 + (table.value - 3) * np.array([1, 1.5, 1])[zones]
accept_refusals("name the column in --factors")

findings = Findings(is_sound=True)
with node() as folder:

    def fit(labels):
        table.assign(zone=np.array(labels)[zones]).to_csv(folder / "data.csv", index=False)
        fixed = ",".join(flag.removeprefix("--") for flag in FLAGS)
        return shell("fit", folder / "data.csv", "--factors", "zone", "--scale", "zone", "--fix", fixed)

    right = fit(["a", "b", "c"])
    assert len(right["scale"]) == 2 and abs(fit(["c", "a", "b"])["loglik"] - right["loglik"]) < 0.01, "the control"
    for labels in ["1", "2", "3"], ["01", "02", "03"]:
        if found := fit(labels):
            line = f"zones {labels}: {found['scale']} has {found['loglik']:.1f}, right {right['loglik']:.1f}"
            findings.note(abs(found["loglik"] - right["loglik"]) > 0.01, line)
        else:
            findings.note(
                True, f"zones {labels}: refused, with the advice to name the column in --factors, which was done"
            )
verdict(findings.is_bug, findings.seen)
