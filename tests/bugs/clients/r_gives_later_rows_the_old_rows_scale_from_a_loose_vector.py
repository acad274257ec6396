"""R gives later rows the old rows' scale from a loose vector.

With `scale = ~ w` and `w` outside the data, later rows in another order got the wrong `w`. That broke P141, P16.

Cause: the guard against that was given the mean and the marks, and not the scale.

A right program refuses, as for the mean.
"""

import numpy as np
from _maps_common import Findings, accept_refusals, node, r, survey
from verdict import verdict

accept_refusals("is no column")
findings = Findings(is_sound=False)
with node() as folder:
    survey(100).assign(h=np.random.default_rng(1).uniform(0, 1000, 100)).to_csv(folder / "data.csv", index=False)

    def means(name, rows):
        return r(
            folder,
            f"""d <- read.csv("data.csv"); w <- d$h; new <- transform(d[1:20, ], x = x + 1000, w = h)
            fit <- cholla(value ~ 1, d, scale = ~{name}, fixed = c(p, scale_{name} = 0.002))
            predict(fit, new, data = d[{rows}, ])$mean""",
        )

    right = means("h", "1:100")
    assert np.allclose(means("h", "100:1"), right, atol=1e-4), "the control"
    findings.means("later rows in reverse", means("w", "100:1"), right)
verdict(findings.is_bug, findings.seen)
