"""With `scale: local(KM)`, a raster's log-likelihood and its fit change if the coordinates, the range and the width are
given in kilometres in place of metres. The log-likelihoods differ by up to 3e-4 of themselves, under bounds of 1e-8 or
less, and the maxima by far more than the 0.002 that a converged fit may leave.

The controls are the same change of units with a column for the scale, and `local` in units of 1,024 m, which rounds
nothing.

Promises: P16, "a fit's result does not depend on the order of the rows, or on units"; and B1, since the coordinates
change only in their last bits.

Cause: crates/covariance/src/local.rs:213 takes exactly 16 nearest rows. On a square grid, 12 are nearer than two steps
and a bit, and the next eight are all at the root of five steps. So the last bits of the coordinates choose four of
those eight, for every cell. Line 91 has the same trouble where cells lie on the edges of its cubes.

A right program takes all the rows that are as near as the sixteenth but for rounding, or breaks such ties by the rows'
order.
"""

import numpy as np
import pandas as pd
from _numerics_common import evaluate, fitted, one_node
from verdict import verdict

SIDE = 40
rng, cells = np.random.default_rng(1), np.arange(SIDE * SIDE)
table = pd.DataFrame({"x": 350 + 100.0 * (cells % SIDE), "y": 250 + 100.0 * (cells // SIDE)})
sites = table.to_numpy()
sigma = 9 * np.exp(-np.linalg.norm(sites[:, None] - sites, axis=2) / 800) + 0.25 * np.eye(len(sites))
table["east"] = table.x / 2000
table["value"] = 20 + np.exp(table.east - 1) * (np.linalg.cholesky(sigma) @ rng.normal(size=len(sites)))

with one_node() as cluster:

    def in_units(unit, is_local):
        rows, term = table.assign(x=table.x / unit, y=table.y / unit), f"local({400 / unit})" if is_local else "east"
        point = {"variance": 9.0, "range": 800 / unit, "smoothness": 0.5, "nugget": 0.25, f"scale_{term}": 1.0}
        answer = evaluate(cluster, rows, point, mean={}, scale=[term])
        fit = fitted(cluster, rows, mean={}, scale=[term], fixed={"smoothness": 0.5})
        print(unit, term, answer["loglik"], answer["error_bound"], fit["loglik"], fit["parameters"])
        return np.array([answer["loglik"], fit["loglik"]])

    def is_alike(one, other):
        return abs(one[0] - other[0]) <= 2e-8 * abs(one[0]) and abs(one[1] - other[1]) <= 0.004

    metres = in_units(1, True)
    assert is_alike(in_units(1, False), in_units(1000, False)) and is_alike(metres, in_units(1024, True)), (
        "the controls agree"
    )
    kilometres = in_units(1000, True)

verdict(
    not is_alike(metres, kilometres),
    f"in metres the log-likelihood is {metres[0]:.4f} and the fit's {metres[1]:.4f}; in kilometres "
    f"{kilometres[0]:.4f} and {kilometres[1]:.4f}",
)
