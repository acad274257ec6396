"""Under `local(KM)`, the value of a row that is set aside changes the variances of the whole map (P24; models.md, Known
noise).

"To set a row aside without deleting it, give it a huge [noise], up to 1e100; its value then hardly matters." One dead
sensor reads 0.01 among values of about 20, and has a noise of 1e30. With `--transform log` and a `local` scale, the
map's variances move by over a tenth, all over the map, against those with a plausible value in that row. A map's
variance is promised to 1%.

Cause: `Rows::new` (crates/covariance/src/local.rs:164) chooses the shift of its logarithms from the least value of
*all* rows. `refitted` (line 197) likewise takes its ridge from all the residuals, which moves the variances by a few
percent with no transform.

A right program leaves such rows out of both. The control has a scale of a column in place of `local`.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import node
from dense_scale import Scaled
from verdict import verdict

POINT = {"variance": 0.1, "range": 10, "smoothness": 0.5, "nugget": 0.01}
random = np.random.default_rng(0)
table = pd.DataFrame(100 * random.random((800, 2)), columns=["x", "y"]).assign(
    noise=0.001, north=lambda it: it["y"] / 50
)
sigma = Scaled(table.assign(value=0.0), POINT | {"scale_north": 0.5}).sigma
table["value"] = np.exp(3 + np.linalg.cholesky(sigma) @ random.standard_normal(len(table)))
table.loc[0, "noise"] = 1e30
sites = table[["x", "y", "north"]][10:200] + 0.5


def ratios(term):
    """The least and the greatest, of the variances with a dead sensor's value to those with a plausible one."""
    variances = []
    for value in (20, 0.01):
        table.loc[0, "value"] = value
        model = cholla.Model(table, noise="noise", scale=[term], transform="log", missing="none")
        variances.append(model.predict(POINT | {f"scale_{term}": 1, "shift": 0}, sites).log_variance)
    return np.percentile(variances[1] / variances[0], [0, 100])


with node():
    control, found = ratios("north"), ratios("local(10)")
assert abs(control - 1).max() < 0.002, control
verdict(
    abs(found - 1).max() > 0.01,
    f"one row's value, at a noise of 1e30, multiplies the map's variances by {found[0]:.2f} to {found[1]:.2f}; under "
    f"a scale of a column by {control[0]:.4f} to {control[1]:.4f}",
)
