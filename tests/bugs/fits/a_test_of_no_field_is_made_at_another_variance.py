"""The size of random effects must hardly change the test of `variance=0`."""

import numpy as np
import pandas as pd
from _numerics_common import fitted, one_node
from verdict import verdict

ROWS, INSTRUMENTS = 2000, 20
OPTIONS = {"mean": {}, "effects": "instrument", "fixed": {"range": 0.1, "smoothness": 0.5}, "test": {"variance": 0}}

rng = np.random.default_rng(1)
table = pd.DataFrame({"x": rng.random(ROWS), "y": rng.random(ROWS), "instrument": rng.integers(INSTRUMENTS, size=ROWS)})
noise, offsets = rng.standard_normal(ROWS), rng.standard_normal(INSTRUMENTS)[table.instrument]

with one_node() as cluster:
    small = fitted(cluster, table.assign(value=noise + 5 * offsets), **OPTIONS)
    assert small["converged"] and small["test"]["p_value"] > 0.05, small
    large = fitted(cluster, table.assign(value=noise + 5000 * offsets), **OPTIONS)

test = large["test"]
verdict(
    test["statistic"] > small["test"]["statistic"] + 1,
    f"there is no field, and the fitted variance is {large['parameters']['variance']:.1e}; `variance=0` is tested at "
    f"{test['parameters']['variance']:.2g}, with a statistic of {test['statistic']:.1f} and p = {test['p_value']:.1g}; "
    f"with small offsets they are {small['test']['statistic']:.1f} and {small['test']['p_value']:.1g}",
)
