"""Draws without a nugget are too wide with no warning. maps.md: exact up to 2,000 sites. A right program gives that, or refuses."""

from pathlib import Path

import exact
import maps
import numpy as np
import pandas as pd
from _numerics_common import one_node, upload
from verdict import verdict

data, new = (pd.read_csv(Path(__file__).with_suffix(f".{name}.csv")) for name in ("data", "new"))
worst = 0
with one_node() as cluster:
    fit = cluster.new_fit(upload(cluster, data))
    for nugget, seed in (0, 1), (0, 2), (0, 3), (1e-17, 1):  # The last is the control: 1e-9 of the variance.
        point = {"variance": 1e-8, "range": 1.76735290974625, "smoothness": 3.5, "nugget": nugget}
        ended, found = maps.run(cluster, fit, point, new[3:], draws=2_000, seed=seed)
        if found is None:
            print(nugget, ended["error"]["code"])
            continue
        right = exact.Solution(data[["x", "y"]].to_numpy(), False, data.value.to_numpy(), point, new_points=new[3:].to_numpy())
        ratios = found.filter(like="draw").std(axis=1).to_numpy() / np.sqrt(right.variances.astype(float))
        at, warnings = ratios.argmax(), ended["prediction"].get("warnings")
        print(f"nugget {nugget}, seed {seed}: {ratios[at]:.3f} times the exact deviation at site {at}, whose variance is {right.variances[at] / 1e-8:.1e} of the field's; {warnings}")
        worst = max(worst, 0 if warnings else ratios[at])
verdict(worst > 1.06, f"a spread of {worst:.3f} times the exact one without a warning; chance gives 0.016 a site")
