"""Rows that are set aside by a huge known noise must leave the shift where deleting them does."""

import numpy as np
from _numerics_common import drawn, fitted, one_node
from verdict import verdict

ROWS, ASIDE, SHIFT = 2000, 400, 5.0
OPTIONS = {
    "transform": "log",
    "noise": "noise",
    "mean": {},
    "fixed": {"smoothness": 0.5},
    "standard_errors": True,
    "intervals": ["shift"],
    "test": {"shift": SHIFT},
}


def described(fit):
    ends = [fit["intervals"][0][side] for side in ("lower", "upper")]
    return (
        f"shift {fit['parameters']['shift']:.2f} in {[end and round(end, 2) for end in ends]}, "
        f"variance {fit['parameters']['variance']:.3f}, p = {fit['test']['p_value']:.2g}"
    )


table = drawn(ROWS, {"variance": 0.25, "range": 0.1, "smoothness": 0.5, "nugget": 0.025}, waves=2000)
table = table.assign(value=np.exp(3 + table.value) - SHIFT, noise=1e-3)

with one_node() as cluster:
    deleted = fitted(cluster, table[ASIDE:], **OPTIONS)
    interval = deleted["intervals"][0]
    assert deleted["converged"] and interval["lower"] < SHIFT < interval["upper"], deleted
    aside = fitted(cluster, table.assign(noise=np.where(table.index < ASIDE, 1e12, 1e-3)), **OPTIONS)

errors = (aside["parameters"]["shift"] - deleted["parameters"]["shift"]) / (
    (interval["upper"] - interval["lower"]) / 3.92
)
verdict(
    abs(errors) > 0.2,
    f"the true shift is {SHIFT}; rows deleted: {described(deleted)}; rows set aside: {described(aside)}",
)
