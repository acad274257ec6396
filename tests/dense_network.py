"""The covariances `separable` and `network` by dense algebra, from their formulas.

A table is as for `dense_effects`, with a column `time`. It may have a column `kind`, which numbers each row's nugget,
and with the parameter `scale2` its pollutant.
"""

import dense_models
import numpy as np
from dense_effects import Mixed, share_a_level
from reference import correlation

IN_SPACE = ("range", "smoothness", "ratio", "angle")


def between_pollutants(a, b, parameters):
    if "scale2" not in parameters:
        return 1
    scale, cross = parameters["scale2"], parameters["scale2"] * parameters["correlation"]
    return np.array([[1, cross], [cross, scale**2]])[np.ix_(a.kind - 1, b.kind - 1)]


class Network(Mixed):
    def between(self, a, b, parameters=None):
        p = parameters or self.parameters
        in_space = {name: p[name] for name in IN_SPACE if name in p} | {"variance": 1}
        field = dense_models.between(a, b, in_space, self.data, correlation).astype(float)
        lags = abs(np.subtract.outer(a.time.to_numpy(float), b.time.to_numpy(float)))
        at_one_site = share_a_level(*(rows.drop(columns="group", errors="ignore") for rows in (a, b)))
        return between_pollutants(a, b, p) * (
            field * (p["variance"] * np.exp(-lags / p.get("time_range", np.inf)) + p.get("static_variance", 0))
            + p.get("effect_variance", 0) * share_a_level(a, b)
            + p.get("drift_variance", 0) * np.exp(-lags / p.get("drift_range", 1)) * at_one_site
        )

    def matrix(self, parameters):
        nuggets = np.array([value for name, value in parameters.items() if name.startswith("nugget")])
        kinds = self.data.kind.to_numpy() if "kind" in self.data else np.ones(len(self.data), int)
        noise = nuggets[kinds - 1] + self.data.get("noise", 0)
        return self.between(self.data, self.data, parameters) + np.diag(noise)


# That of the moving field in the tests' panels.
VARIANCE = 37.0


def axes_of(features):
    return ["lon", "lat"] if "sphere" in features else ["x", "y"]


def point_of(features, mean, smoothness):
    """The parameters for a panel in a unit square with these features, and the fields of a request."""
    size, width = VARIANCE, 111 if "sphere" in features else 1
    parameters = {"variance": size, "range": 0.2 * width, "smoothness": smoothness, "nugget": 0.2 * size}
    fields = {"mean": mean, "covariance": "separable" if "separable" in features else "network"}
    if "anisotropic" in features:
        parameters |= {"ratio": 0.5, "angle": 30}
        fields["covariance"] += ",anisotropic"
    parameters["time_range"] = 1.5
    if "separable" not in features:
        parameters |= {"static_variance": size / 2, "drift_variance": size / 3, "drift_range": 6}
    if "separable" not in features or "effects" in features:
        parameters["effect_variance"] = size / 4
    return parameters, fields


def with_values(rng, data, parameters, mean):
    """The model of some rows, whose values are drawn from it."""
    values = np.linalg.cholesky(Network(data, parameters).sigma) @ rng.standard_normal(len(data))
    return Network(data.assign(value=values + bool(mean) * (50 + 4 * data.height)), parameters, mean)
