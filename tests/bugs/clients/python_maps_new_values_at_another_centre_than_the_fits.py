"""Python's map of new values turns an anisotropic fit on the sphere, if the new rows have another centre.

"A fit reports its centre and keeps it: folds, predictions and `--fit` on another file all use that one" (models.md).
The manual's way in Python is `cholla.Model(new, ...).predict(fit.parameters, sites)` (maps.md). But `fit.parameters`
carries its units and its levels, and not its centre, so the new model takes its own (`_resolve_centre` and
`_parameters` in model.py). The angle is then measured from another east. Near a pole, a few silent sensors turn it by
tens of degrees. Nothing warns.

A right program maps at the fit's centre. In the control the new model is given that centre.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import node
from scipy.spatial.distance import cdist
from verdict import verdict

draw = np.random.default_rng(0)


def arctic(count):
    """Sites north of 80 degrees, and where they are in km on the plane that touches the pole."""
    plane = draw.uniform(-700, 700, (count, 2))
    lon, lat = np.degrees(np.arctan2(plane[:, 1], plane[:, 0])), 90 - np.hypot(*plane.T) / 111.2
    return pd.DataFrame({"lon": lon, "lat": lat}), plane


(buoys, plane), (cells, _) = arctic(300), arctic(200)
lower = np.linalg.cholesky(np.exp(-cdist(plane / [600, 60], plane / [600, 60])) + 0.01 * np.eye(300))
first, later = (buoys.assign(value=lower @ draw.standard_normal(300)) for _ in range(2))
later = later.sample(frac=0.9, random_state=1)

with node():
    fit = cholla.Model(first, covariance="anisotropic").fit(fixed={"smoothness": 0.5})
    right = cholla.Model(later, covariance="anisotropic", centre=fit.model.centre).predict(fit.parameters, cells)
    again = cholla.Model(later.sample(frac=1), covariance="anisotropic", centre=fit.model.centre).predict(
        fit.parameters, cells
    )
    assert np.abs(again.mean - right.mean).max() < 1e-4, "the control"
    model = cholla.Model(later, covariance="anisotropic")
    found = model.predict(fit.parameters, cells)
    centres = f"the fit's centre is {fit.model.centre}, and the map's {model.centre}"

errors = (np.abs(found.mean - right.mean) / np.sqrt(right.variance)).max()
verdict(errors > 0.01, f"{centres}; means are off by up to {errors:.1f} standard errors")
