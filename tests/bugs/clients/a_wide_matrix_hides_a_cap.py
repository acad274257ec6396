"""R's trial of terms misses a cap by the median if another term uses a wide matrix, whose extremes outnumber the data.

A right client refuses it, or answers as it does when the data's own number is written out.
"""

import numpy as np
from _maps_common import Findings, accept_refusals, node, r, sites
from verdict import verdict

accept_refusals("depends on the other rows")

random, findings = np.random.default_rng(3), Findings(is_sound=False)
data = sites(200, 1).assign(h=random.uniform(1, 2, 200))
data["value"] = 5 * data.h + random.normal(size=200) / 10
new = sites(3000, 2).assign(h=random.uniform(9, 10, 3000))
with node() as folder:
    for name, table in ("data", data), ("new", new):
        table.to_csv(folder / f"{name}.csv", index=False)
    for width in 10, 1000:
        read = f'set.seed(1); d <- read.csv("data.csv"); n <- read.csv("new.csv"); d$W <- matrix(runif(200 * {width}), 200); n$W <- matrix(runif(3000 * {width}), 3000)'
        found, right = (
            r(folder, f"{read}; predict(cholla(value ~ rowMeans(W) + pmin(h, 3 * median({it})), d, fixed = p), n)$mean") for it in ("h", "d$h")
        )
        assert right is not None, "the refusal advises writing out the data's own number"
        findings.means(f"{width} columns", found, right)
verdict(findings.is_bug, findings.seen)
