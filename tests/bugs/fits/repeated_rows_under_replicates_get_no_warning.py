"""Rows that recur within a replicate must get the warning about repeats. Like values in two replicates must not."""

import numpy as np
import pandas as pd
from _numerics_common import fitted, one_node
from verdict import verdict

rng = np.random.default_rng(0)
sites = pd.DataFrame(rng.random((40, 2)), columns=["x", "y"])
table = sites.merge(pd.DataFrame({"day": range(3)}), how="cross").eval("value = sin(5 * x) + y")
noisy = table.assign(value=table.value + rng.normal(0, 0.3, len(table)))

with one_node() as cluster:
    tables = noisy, pd.concat([noisy, noisy[:10]]), table
    fits = [fitted(cluster, it, replicate="day", fixed={"smoothness": 0.5}) for it in tables]

warned = [any("recur in" in warning for warning in fit.get("warnings", [])) for fit in fits]
verdict(warned != [False, True, False], f"plain rows, repeated ones and like replicates are warned of: {warned}")
