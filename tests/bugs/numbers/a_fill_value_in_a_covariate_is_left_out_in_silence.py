"""Leave-one-out still gives `inf` without a warning for a row whose covariate is over 1e12 times the others', as a fill value of 1e20 is.

A right program warns, as it does at 1e7 (api.md: `inf` is for a row that alone determines a coefficient, or comes with a warning).
"""

import cluster
import numpy as np
from _maps_common import FLAGS, node, survey
from verdict import verdict

seen = {}
with node() as folder:
    for far in 1e7, 1e12, 1e14, 1e20, 9.96921e36:
        survey(200).assign(height=np.r_[far, np.sin(np.arange(199))]).to_csv(folder / "data.csv", index=False)
        said = cluster.printed("validate", folder / "data.csv", *FLAGS, "--covariates=height", "--missing=none")
        seen[f"{far:g}"] = said["unscored"], len(said.get("warnings", []))
verdict(any(unscored and not warnings for unscored, warnings in seen.values()), f"unscored rows and warnings, by the covariate of row 1: {seen}")
