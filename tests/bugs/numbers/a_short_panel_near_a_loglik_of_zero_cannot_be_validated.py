"""`cholla validate` refuses 2,200 stations at four times as `inaccurate`, in units that put the log-likelihood near 0.

A prediction does without its log-likelihood if it says `map_only`, which a validation never does, or if it has more
rows than double-double takes (`is_held_up_by_its_loglik` in crates/likelihood/src/policy/retry.rs). But a panel has no
double-double at any size, so up to 10,000 rows it is refused, and told to raise a nugget that is a tenth of the sill.

docs/api.md promises that such a prediction is saved without its `loglik`. A right program validates in any units.
"""

import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from _numerics_common import drawn
from cluster import as_flags, cholla, printed
from verdict import verdict

POINT = {"variance": 1.0, "range": 0.1, "smoothness": 0.5, "nugget": 0.1}


def in_units(scale):
    table.assign(value=table.value * scale).to_csv(path := Path(folder, "panel.csv"), index=False)
    point = POINT | {name: POINT[name] * scale**2 for name in ("variance", "nugget")}
    return [path, *as_flags(point), "--covariance=separable", "--with=time_range=3", "--intercept", "--threads=1"]


rng = np.random.default_rng(1)
table = drawn(2200, POINT | {"nugget": 0}).merge(pd.DataFrame({"time": range(4)}), how="cross")
table = table.assign(value=table.value + rng.normal(0, 0.4, len(table)))[rng.random(len(table)) > 0.1]
with tempfile.TemporaryDirectory() as folder:
    printed("validate", *in_units(1))
    loglik = printed("loglik", *in_units(1))["loglik"]
    ends = {near: cholla("validate", *in_units(float(np.exp((loglik - near) / len(table))))) for near in (1, 0.1, 0)}

refusals = {near: done.stderr.strip().splitlines()[-1][:90] for near, done in ends.items() if done.returncode}
verdict(bool(refusals), f"the refusals, by the log-likelihood: {refusals}")
