"""With `scale: local(KM)`, the same rows in another order have another log-likelihood: by about 2 in 4,000, under an
`error_bound` of 1e-8 or less. A fit's estimates and its maximum differ too. Nothing warns of it.

It takes only stations that report whole numbers, and a covariate that differs from reading to reading. The control has
the same rows with a column for its scale. A second control keeps `local`, and breaks the ties by adding under 1e-6 to
each value.

Promises: B1 and P1, since at most one of those numbers is within 1e-8 of the model's; and P16, "a fit's result does not
depend on the order of the rows".

Cause: crates/covariance/src/local.rs:171 sorts the rows "in an order that does not depend on the file's" by their site
and their value alone. Rows of one station with the same reading stay in the file's order, though their residuals and
known noise differ. That order decides which 16 of a station's rows are a row's neighbours (line 213), and which rows
choose the variogram and the mean (line 208).

A right program also sorts by the covariates and the known noise.
"""

import numpy as np
import pandas as pd
from _numerics_common import evaluate, fitted, one_node
from verdict import verdict

STATIONS, READINGS, ORDERS = 60, 30, 4
POINT = {"variance": 16.0, "range": 20.0, "smoothness": 0.5, "nugget": 4.0}
MEAN = {"covariates": ["temperature"]}

rng = np.random.default_rng(1)
sites = 100 * rng.random((STATIONS, 2))
field = np.linalg.cholesky(16 * np.exp(-np.linalg.norm(sites[:, None] - sites, axis=2) / 20)) @ rng.normal(
    size=STATIONS
)
table = pd.DataFrame(np.repeat(sites, READINGS, axis=0), columns=["x", "y"])
table["temperature"] = rng.normal(10, 5, len(table)).round(1)
errors = np.exp(table.x / 60 - 0.8) * (np.repeat(field, READINGS) + 2 * rng.normal(size=len(table)))
table["value"] = (25 + table.temperature / 2 + errors).round()

with one_node() as cluster:

    def spread(rows, term, slope):
        """Of the log-likelihoods over some orders, and what their bounds allow."""
        orders = (rows.sample(frac=1, random_state=seed) for seed in range(ORDERS))
        answers = [evaluate(cluster, it, POINT | {f"scale_{term}": slope}, mean=MEAN, scale=[term]) for it in orders]
        print(term, [it["loglik"] for it in answers])
        return np.ptp([it["loglik"] for it in answers]), 2 * max(
            it["error_bound"] * abs(it["loglik"]) for it in answers
        )

    untied = table.assign(value=table.value + 1e-6 * rng.random(len(table)))
    for apart, allowed in spread(table, "x", 0.015), spread(untied, "local(10)", 1.0):
        assert apart <= allowed, "the controls agree"
    apart, allowed = spread(table, "local(10)", 1.0)
    options = {"scale": ["local(10)"], "mean": MEAN, "fixed": {"smoothness": 0.5}}
    fits = [fitted(cluster, table.sample(frac=1, random_state=seed), **options) for seed in range(2)]

peaks = " and ".join(f"{fit['loglik']:.3f} at a range of {fit['parameters']['range']:.2f}" for fit in fits)
verdict(
    apart > allowed or abs(fits[0]["loglik"] - fits[1]["loglik"]) > 0.01,
    f"{ORDERS} orders of the same rows give log-likelihoods {apart:.2g} apart, where the bounds allow {allowed:.1e}; "
    f"two fits end on {peaks}",
)
