"""R's trial of terms misses a cap by the maximum, as Python's does.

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
READ = 'd <- read.csv("data.csv"); n <- read.csv("new.csv")'
CASES = {
    "pmin(h, max(h))": "pmin(h, max(d$h))",
}
with node() as folder:
    for name, table in ("data", data), ("new", new):
        table.to_csv(folder / f"{name}.csv", index=False)
    for tied, sound in CASES.items():
        found, right = (r(folder, f"{READ}; predict(cholla(value ~ {it}, d, fixed = p), n)$mean") for it in (tied, sound))
        assert right is not None, "the refusal advises writing out the data's own number"
        findings.means(tied, found, right)
verdict(findings.is_bug, findings.seen)
