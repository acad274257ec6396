"""A fifth of the rows are set aside by a noise of 10,000 times the others'. Their values must not move the shift."""

import numpy as np
from _fits_dense import drawn, fitter
from verdict import verdict

ROWS, SHIFT = 1500, 5
POINT = {"variance": 0.5, "range": 0.1, "smoothness": 0.5, "nugget": 0.05}


def intervals(on, wild):
    """Of the shift, in six datasets. The first row is set aside, and reads `wild` if that is given."""
    for seed in range(6):
        rng = np.random.default_rng(seed)
        table = drawn(rng.random((ROWS, 2)), POINT, rng)
        table = table.assign(value=np.exp(3 + table.value) - SHIFT, noise=np.where(table.index % 5, 0.01, 100))
        table.loc[table.noise > 1, "value"] = 15.0
        table.loc[0, "value"] = wild or 15.0
        interval = on.fit(table, transform="log", noise="noise", intervals=["shift"])["intervals"][0]
        yield interval["lower"] or -np.inf, interval["upper"] or np.inf


with fitter() as on:
    calm, wild = (list(intervals(on, it)) for it in (None, 850.0))
misses = [sum(not lower < SHIFT < upper for lower, upper in it) for it in (calm, wild)]
assert misses[0] <= 1, calm

verdict(
    misses[1] > misses[0] + 1,
    f"with one such row at 850, {misses[1]} of 6 intervals miss the true shift, against {misses[0]}; "
    f"the first is {np.round(wild[0], 2)}, against {np.round(calm[0], 2)}",
)
