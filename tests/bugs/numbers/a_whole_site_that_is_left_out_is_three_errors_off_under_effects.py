"""Under `spacetime` with its usual effects of the sites, a whole site that is left out is predicted three standard
errors off, in silence (P90, P26).

maps.md gives these predictions no proved bound, but says that they were "within a tenth of a standard error, and
typically 0.004, of the exact ones". No test holds that. Here 60 stations measure a smooth field for 60 days, under the
model that `fit` chooses unasked. One station's rows are all about 3 standard errors from what Cholla itself predicts
for them from the other 59, and from dense algebra. The mean squared z of all 3,600 rows is 1.10 where it is 0.88, so a
sound station looks faulty. With `--scale` of the altitude it is over 8.

Cause, by reading: `gram_without` (crates/queries/src/map/refit.rs:151) takes the site's part off the Gram matrix by an
approximate kriging of the levels' indicators, and a weak ridge magnifies its error. `clear` removes only the error that
the site's *own* indicator shows. The error is the same in all the station's rows, as that of a level would be. The
warning (`is_loose`, line 61) looks only at the field's own excess, and Lemma 32 carries "no bound ... through the fit
of the mean".

A right program is within a tenth of a standard error or so, as by predicting such sites again with care. The control
has no effects.
"""

import warnings

import cholla
import numpy as np
import pandas as pd
from _maps_common import node
from dense_options import Dense
from verdict import verdict

STATIONS = DAYS = 60
FIELD = {"variance": 1, "range": 40, "smoothness": 1.5, "nugget": 0.03, "time_range": 10}


def error(further, **options):
    """The most in a mean, in standard errors. A plain prediction of the worst station confirms dense algebra."""
    random, point, options = np.random.default_rng(0), FIELD | further, {"covariance": "spacetime"} | options
    sites = 100 * random.random((STATIONS, 2))
    table = pd.DataFrame(np.tile(sites, (DAYS, 1)), columns=["x", "y"])
    table["station"], table["time"] = np.tile(np.arange(STATIONS), DAYS), np.repeat(np.arange(DAYS), STATIONS)
    table["altitude"] = random.gamma(1, 1, STATIONS)[table["station"]]
    random.normal(size=8 * STATIONS)
    dense = Dense(table, **options)
    table["value"] = dense.simulate(point, random, 10)
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        found = cholla.Model(table, **options).validate(point).by_site.rows
    mean, variance = dense.leave_out(point, table["station"].to_numpy())
    errors = abs(found["mean"] - mean) / variance**0.5
    is_worst = table["station"] == table["station"][errors.idxmax()]
    centre = {"scale_centre": list(dense.centre.values())} if dense.centre else {}
    plain = cholla.Model(table[~is_worst], **options, **centre).predict(point, table[is_worst])
    assert np.allclose(plain.mean, mean[is_worst], atol=1e-3)
    print(options, errors.max(), errors[is_worst].min(), [str(it.message) for it in caught])
    return errors.max()


with node():
    control = error({}, effects="none")
    plain = error({"effect_variance": 4}, effects="(site)")
    scaled = error({"effect_variance": 4, "scale_altitude": 0.5}, effects="(site)", scale=["altitude"])
assert control < 0.1, control
verdict(
    max(plain, scaled) > 0.3,
    f"with their sites left out, means are up to {plain:.1f} standard errors off, and {scaled:.1f} under a scale; "
    f"without effects {control:.3f}",
)
