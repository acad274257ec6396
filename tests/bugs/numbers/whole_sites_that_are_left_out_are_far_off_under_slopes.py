"""Under `--slopes`, the predictions with each whole site left out are off by many standard errors, without a warning
(P90, P26, P140).

Those scores come first in `validate`, "as for a map". maps.md gives them no proved bound, but says that they were
"within a tenth of a standard error, and typically 0.004, of the exact ones", and the program warns if a variance may be
1% too large. Here 60 stations measure for 60 days, under `spacetime` with one slope. The means are up to 2 standard
errors off in a usual model, and up to 29 in one with little noise, where variances are up to 58 times too large and the
RMSE is several times the true one. So a comparison of models by these scores goes against the slopes. With 1,200 rows
it is exact.

Cause, by reading: `gram_without` (crates/queries/src/map/refit.rs:151) takes each site's part off the Gram matrix by an
approximate kriging of *every* vector, the knots' too. Few stations determine each knot, so the matrix without one is
nearly singular, and a weak ridge magnifies the error. `own_levels` and `clear` mend just that for a level of the
effects, but not for knots. The warning (`is_loose`, line 61) looks only at the field's own excess.

A right program agrees with dense algebra, as `--group station` does, or warns. The control has a constant coefficient
in place of the slope.
"""

import warnings

import cholla
import numpy as np
import pandas as pd
from _maps_common import node
from dense_options import Dense
from verdict import verdict

STATIONS = DAYS = 60
FIELD = {"variance": 1, "range": 40, "smoothness": 1.5}


def errors(seed, point, **options):
    """Against dense algebra: the most in a mean, in standard errors; the ratios of a variance and of the RMSE."""
    random = np.random.default_rng(seed)
    table = pd.DataFrame(np.tile(100 * random.random((STATIONS, 2)), (DAYS, 1)), columns=["x", "y"])
    table["station"], table["time"] = np.tile(np.arange(STATIONS), DAYS), np.repeat(np.arange(DAYS), STATIONS)
    table["raster"] = random.normal(0, 1, STATIONS)[table["station"]] + random.normal(0, 0.5, len(table))
    table["cheap"] = (table["station"] % 4 > 0) * 1
    options = {"covariance": "spacetime", "effects": "none"} | options
    dense = Dense(table, **options)
    table["value"] = dense.simulate(FIELD | point, random, 10)
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        found = cholla.Model(table, **options).validate(FIELD | point).by_site
    mean, variance = dense.leave_out(FIELD | point, table["station"].to_numpy())
    rmse = ((table["value"] - mean) ** 2).mean() ** 0.5
    figures = (
        (abs(found.rows["mean"] - mean) / variance**0.5).max(),
        (found.rows["variance"] / variance).max(),
        found.scores()["rmse"] / rmse,
    )
    print(options, figures, [str(it.message) for it in caught])
    return figures


with node():
    control = errors(2, {"nugget": 0.003, "time_range": 100}, covariates=["raster"])
    usual = errors(1, {"nugget": 0.03, "time_range": 10, "slope_variance": 4}, slopes=["cheap"], knots=15)
    precise = errors(2, {"nugget": 0.003, "time_range": 100, "slope_variance": 30}, slopes=["raster"], knots=15)
assert control[0] < 0.1 and control[1] < 1.02, control


def shown(it):
    return "means up to {:.2g} standard errors off, variances up to {:.3g} times, RMSE {:.2f} times".format(*it)


verdict(
    max(usual[0], precise[0]) > 0.2 or max(usual[1], precise[1]) > 1.1,
    f"a varying bias: {shown(usual)}; a varying weight with little noise: {shown(precise)}; with a constant one: "
    f"{shown(control)}",
)
