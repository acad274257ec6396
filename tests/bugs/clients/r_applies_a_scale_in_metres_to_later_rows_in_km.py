"""R applies a scale in metres to later rows in km.

A scale of a `units` column was nearly flat on later rows in km. That broke P22.

Cause: `predict(data =)` learnt all units anew.

A right program converts the later rows, or refuses them.
"""

import numpy as np
from _maps_common import Findings, accept_refusals, node, r, survey
from verdict import verdict

accept_refusals("unit")
findings = Findings(is_sound=False)
with node() as folder:
    survey(100).assign(dist=np.random.default_rng(1).uniform(0, 1000, 100)).to_csv(folder / "data.csv", index=False)

    def scales(further):
        return r(
            folder,
            f"""d <- read.csv("data.csv"); d$dist <- units::set_units(d$dist, "m")
            in_km <- transform(d, dist = units::set_units(dist, "km"))
            predict(cholla(value ~ 1, d, scale = ~dist, fixed = c(p, scale_dist = 0.002)), {further})$scale""",
        )

    right = scales("d[1:20, ]")
    assert np.allclose(scales("in_km[1:20, ]"), right) and np.allclose(scales("d[1:20, ], data = d[-1, ]"), right), (
        "the controls"
    )
    if (found := scales("d[1:20, ], data = in_km[-1, ]")) is not None:
        findings.note(
            not np.allclose(found, right),
            f"the scales reach {found.max():.2f}, and rightly {right.max():.2f}",
        )
verdict(findings.is_bug, findings.seen or "refused")
