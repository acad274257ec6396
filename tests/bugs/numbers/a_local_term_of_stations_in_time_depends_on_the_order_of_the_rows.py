"""Stations report whole numbers each day. With a `local` scale, the same rows in another order have another
log-likelihood, by hundreds of times its bound (B1, P16).

models.md says that the term "does not depend on the order of the rows", and method.md, Lemma 70, that it "has the same
bits for the rows in any order".

Cause: `Layout::new` (crates/covariance/src/local/layout.rs) orders a site's rows only by what the term itself reads.
Rows of one site with the same value tie, and so stay in some order of the file's. But they get different terms, since
`neighbours` picks among equally near rows by `row % count`. That is harmless if the model sees them as alike. Once they
differ in a time, a replicate, a level, a kind or a column of the scale, the file decides which gets which.

A right program gives tied rows one term, or orders them by all that the model reads. The control has the same readings
before they were rounded, so that none tie.
"""

import numpy as np
import pandas as pd
from _numerics_common import evaluate, one_node
from verdict import verdict

STATIONS, DAYS = 30, 20
POINT = {"variance": 2, "range": 20, "smoothness": 0.5, "nugget": 2, "time_range": 2, "scale_local(15)": 1}
FIELDS = {"covariance": "spacetime", "scale": ["local(15)"], "mean": {}}

rng = np.random.default_rng(0)
table = pd.DataFrame(np.tile(100 * rng.random((STATIONS, 2)), (DAYS, 1)), columns=["x", "y"])
table["time"] = np.repeat(np.arange(DAYS), STATIONS)
table["value"] = 40 + np.exp(table.x / 70) * rng.normal(size=len(table))

with one_node() as cluster:

    def spread(rows):
        orders = rows, rows[::-1], rows.sort_values(["x", "time"]), rows.sample(frac=1, random_state=1)
        found = [evaluate(cluster, it, POINT, **FIELDS)["loglik"] for it in orders]
        return np.ptp(found) / abs(found[0])

    control, found = spread(table), spread(table.assign(value=table.value.round()))

assert control < 2e-8, control
verdict(found > 2e-8, f"four orders of the rows differ by {found:.1e} in log-likelihood; unrounded, by {control:.1e}")
