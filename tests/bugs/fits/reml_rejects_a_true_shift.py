"""With 48 terms on 500 rows, REML must reject the true shift about one time in twenty."""

import numpy as np
from _numerics_common import drawn, fitted, one_node
from verdict import verdict

ROWS, LEVELS, SHIFT, DATASETS = 500, 48, 5.0, 12
TERMS = [f"half_hour_{level}" for level in range(1, LEVELS)]


def dataset(seed):
    table = drawn(ROWS, {"variance": 0.12, "range": 0.05, "smoothness": 0.5, "nugget": 0.03}, seed, waves=2000)
    level = np.arange(ROWS) % LEVELS
    table["value"] = np.exp(3 + table.value + 0.1 * np.sin(2 * np.pi * level / LEVELS)) - SHIFT
    return table.assign(**{name: (level == nth).astype(int) for nth, name in enumerate(TERMS, 1)})


def outcome(cluster, reml):
    """How many fits reject the true shift, and the median of the estimates."""
    options = {"transform": "log", "mean": {"covariates": TERMS, "reml": reml}, "fixed": {"smoothness": 0.5}}
    fits = [fitted(cluster, dataset(seed), test={"shift": SHIFT}, **options) for seed in range(DATASETS)]
    assert all(fit["converged"] and "test" in fit for fit in fits), fits
    return sum(fit["test"]["p_value"] < 0.05 for fit in fits), np.median([fit["parameters"]["shift"] for fit in fits])


with one_node() as cluster:
    plain = outcome(cluster, reml=False)
    assert plain[0] <= 3, plain
    restricted = outcome(cluster, reml=True)

verdict(
    restricted[0] > 3,
    f"the true shift of {SHIFT} is rejected at the 5% level in {restricted[0]} of {DATASETS} datasets "
    "by REML (median estimate "
    f"{restricted[1]:.2f}), and in {plain[0]} by maximum likelihood ({plain[1]:.2f})",
)
