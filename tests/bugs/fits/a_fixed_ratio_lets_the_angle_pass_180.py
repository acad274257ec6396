"""With the ratio fixed, a fit reports angles such as -5 or 190, where docs/models.md says "a fit reports it from 0 to 180".

A right program reports the same angle within those limits everywhere, and its interval holds it.
"""

import numpy as np
from _fits_dense import drawn, fitter
from verdict import verdict

TRUTH = {"variance": 1, "range": 0.3, "smoothness": 0.5, "nugget": 0.01, "ratio": 0.3, "angle": 0}

angles = []
with fitter() as program:
    for seed in range(4):
        rng = np.random.default_rng(seed)
        table, fixed = drawn(rng.random((80, 2)), TRUTH, rng), {"smoothness": 0.5, "ratio": 0.3}
        asked = {"standard_errors": True, "intervals": ["angle"], "test": {"range": 0.3}}
        fit = program.fit(table, covariance="anisotropic", fixed=fixed, **asked)
        angle, (interval,), errors = fit["parameters"]["angle"], fit["intervals"], fit["uncertainty"]
        assert angle - 45 < interval["lower"] < angle < interval["upper"] < angle + 45, fit
        assert errors["estimates"][errors["names"].index("angle")] == angle, fit
        angles += [angle, fit["test"]["parameters"]["angle"]]

verdict(not all(0 <= angle <= 180 for angle in angles), f"the angles are {np.round(angles, 1)}")
