"""Leave-one-out just short of a lone row: the row's *mean* is many standard errors off, so a sound row is named as the worst outlier,
and the warning says that its interval is "a little too wide". The control has a noise ten times smaller or larger.

A right program gives about the exact z of -1.5 (maps.md: a mean's bound is about a thousandth of a standard error).
"""

import cluster
import exact
import numpy as np
import pandas as pd
from _maps_common import factor, node
from verdict import verdict

rng, rows, point = np.random.default_rng(0), np.arange(60), {"variance": 1, "range": 0.2, "smoothness": 1.5, "nugget": 0.01}
sites = pd.DataFrame(rng.random((60, 2)), columns=["x", "y"])
field, terms = factor(sites, point) @ rng.normal(size=60), np.c_[np.ones(60), rows < 2]
seen = []
with node() as folder:
    for huge in 3e8, 3e9, 3.3e9, 3.5e9, 3e10:
        noise = (rows == 1) * huge
        table = sites.assign(value=field + 1.5 * np.sqrt(noise), noise=noise, level=terms[:, 1])
        table.to_csv(folder / "data.csv", index=False)
        flags = [*cluster.as_flags(point), "--noise=noise", "--covariates=level", "--out", folder / "out.csv"]
        said = cluster.printed("validate", folder / "data.csv", *flags)
        at = sites.to_numpy()
        right = exact.Solution(at[1:], False, table.value.to_numpy()[1:], point, terms[1:], False, at[:1], terms[:1], noise[1:])
        z, right_z = pd.read_csv(folder / "out.csv").z[0], (table.value[0] - right.means[0]) / np.sqrt(right.variances[0] + 0.01)
        print(f"noise {huge:g}: z {z:.2f}, right {right_z:.2f}; mean_squared_z {said['mean_squared_z']:.2f}; worst row {said['outliers'][0]['row']}; {said.get('warnings')}")
        seen.append((abs(z - right_z), z, right_z, huge))
off, z, right_z, huge = max(seen)
verdict(off > 0.5, f"with a noise of {huge:g}, row 1 has z = {z:.2f}; right is {right_z:.2f}")
