"""On a smooth field without noise, Python, scikit-learn and R refuse a map of over 4,096 sites as `inaccurate`. They answer 4,096 of the
same sites, and the shell answers them all, since it alone tries the last resort in chunks. That breaks P9 and P83.
"""

import warnings

import cholla
import numpy as np
import pandas as pd
from _maps_common import Findings, node, r, shell
from cholla.sklearn import ChollaRegressor
from cluster import as_flags
from verdict import verdict

warnings.simplefilter("ignore")
rng, findings = np.random.default_rng(0), Findings()
data = pd.DataFrame(rng.random((300, 2)), columns=["x", "y"]).eval("value = sin(3 * x) + y ** 2")
new, point = pd.DataFrame(rng.random((4097, 2)), columns=["x", "y"]), {"variance": 1, "range": 1, "smoothness": 2.5, "nugget": 1e-10}
with node() as folder:
    data.to_csv(folder / "data.csv", index=False)
    new.to_csv(folder / "new.csv", index=False)
    findings.note(False, f"the shell answers {shell('predict', folder / 'data.csv', *as_flags(point), '--at', folder / 'new.csv')['sites']}")
    model, estimator = cholla.Model(data), ChollaRegressor().fit(data[["x", "y"]], data.value)
    for count in 4096, 4097:
        for name, predict in [("Python", lambda sites: model.predict(point, sites)), ("scikit-learn", estimator.predict)]:
            try:
                predict(new[:count])
                findings.note(False, f"{name} answers {count}")
            except cholla.Inaccurate:
                findings.note(True, f"{name} refuses {count}")
        [rows] = r(folder, f'''fit <- cholla(value ~ 1, "data.csv", fixed = c(variance = 1, range = 1, smoothness = 2.5, nugget = 1e-10))
            tryCatch(nrow(predict(fit, read.csv("new.csv")[1:{count}, ])), cholla_inaccurate = function(error) 0)''')
        findings.note(not rows, f"R {'answers' if rows else 'refuses'} {count}")
verdict(findings.is_bug, findings.seen)
