"""A model and its data, drawn at random. The columns have the names that `dense_models` reads."""

from dataclasses import dataclass

import numpy as np
import pandas as pd

from . import dense, layouts

EXTENSIONS = "nested", "anisotropic", "spacetime"
DAYS = 12


def shortened(numbers, bits=36):
    """Rounded to so few bits that a change of units is exact."""
    fraction, exponent = np.frexp(numbers)
    return np.ldexp(np.round(np.ldexp(fraction, bits)), exponent - bits)


def pick(rng, *choices):
    return choices[rng.integers(len(choices))]


def within(rng, least, most):
    return float(least * (most / least) ** rng.random())


@dataclass
class Problem:
    """Beside the coordinates, `data` has `value`, a covariate `height`, a factor `soil` and a label `station`.

    If the model needs them, it has `time`, `noise`, the replicate `day`, the effects' label `group` and the nugget's `kind` too.
    With `knots`, the coefficient of `height` varies, and perhaps that of `cheap`.
    The terms of a scale are `upland` and `year`.
    """

    pattern: str
    surface: layouts.Surface
    features: list[str]
    parameters: dict[str, float]
    intercept: bool
    covariates: list[str]
    reml: bool
    data: pd.DataFrame
    knots: float | None = None

    def __str__(self):
        mean = "+".join(["1"] * self.intercept + self.covariates) or "0"
        model = ",".join(self.features) or "plain"
        return f"{model}, mean {mean}{' by REML' * self.reml}, {len(self.data)} rows, {self.pattern} on a {self.surface.name}"

    @property
    def covariance(self):
        return ",".join(name for name in EXTENSIONS if name in self.features) or "matern"

    def sites_at(self, rng, unit):
        """New sites at these points of the unit cube. Their other columns are those of random rows of the data."""
        table = self.data.iloc[rng.integers(len(self.data), size=len(unit))].reset_index(drop=True)
        table[self.surface.axes] = shortened(self.surface.lay(unit))
        return table

    def new_sites(self, rng, count):
        """All over the box, and one in ten at a row of the data."""
        repeated = self.data.iloc[rng.integers(len(self.data), size=count // 10)]
        return pd.concat([self.sites_at(rng, rng.random((count - len(repeated), 3))), repeated], ignore_index=True)


def draw(rng, rows, is_rough=False, has_effects=False, has_kinds=False, has_slopes=False, has_scale=False):
    pattern, surface = pick(rng, *layouts.PATTERNS), layouts.Surface(rng, pick(rng, *layouts.SURFACES))
    data = shortened(surface.lay(pattern(rng, rows)))
    n, size = len(data), within(rng, 1e-3, 1e3)
    features = [name for name in ("noise", "replicate", *EXTENSIONS) if rng.random() < 0.4]
    parameters = draw_parameters(rng, features, size, surface.width)
    data["station"] = data.groupby(surface.axes, sort=False).ngroup() % max(12, n // 5)
    data["height"], data["soil"] = shortened(rng.normal(pick(rng, 0, 900), 50, n)), rng.permutation(n) % 3
    if "spacetime" in features:
        data["time"] = pick(rng, 0, 19_000) + np.round(DAYS * rng.random(n) * (steps := pick(rng, 1, 1024))) / steps
    if "noise" in features:
        data["noise"] = shortened(np.sqrt(size * 10 ** rng.uniform(-3, 1, n)), 16) ** 2
    if "replicate" in features:
        data["day"] = rng.permutation(n) % rng.integers(2, 6)
    is_regular = pattern is layouts.grid and max(parameters["smoothness"], parameters.get("smoothness2", 0)) < 1
    if ("noise" in features or is_regular) and rng.random() < 0.3:
        parameters["nugget"] = 0.0

    if is_rough:
        features += roughen(rng, data, surface.axes, parameters)
    if has_effects:
        parameters["effect_variance"] = float(shortened(size * within(rng, 0.01, 10), 24))
        is_by_site = data.groupby(list(data.filter([*surface.axes, "day"]))).ngroups <= 150 and rng.random() < 0.7
        if not is_by_site:
            data["group"] = pick(rng, data.station, rng.permutation(n)) % rng.integers(3, 30)
        features.append("effects by site" if is_by_site else "effects")
    if has_kinds:
        count = int(rng.integers(2, 5))
        # Each kind has a few rows at least, and one may have hardly more.
        data["kind"] = 1 + rng.permutation(np.r_[np.arange(6 * count) % count, rng.choice(count, n - 6 * count, p=rng.dirichlet(np.ones(count)))])
        parameters |= {f"nugget{kind}": float(shortened(size * within(rng, 1e-3, 30), 24)) for kind in range(2, count + 1)}
        features.append("kinds")
    if has_scale:
        # One term follows the map, and the other is far from zero.
        along = data[surface.axes[1]].rank(pct=True)
        data["upland"], data["year"] = shortened(np.sin(5 * along), 24), rng.integers(1990, 2020, n)
        slopes = {"scale_upland": within(rng, 0.1, 1), "scale_year": -within(rng, 0.01, 0.05)}
        parameters |= {name: float(shortened(it, 24)) for name, it in list(slopes.items())[: rng.integers(1, 3)]}
        features.append("scale")

    intercept = bool(rng.random() < 0.75)
    candidates = ["height", surface.axes[1]] + ["soil"] * intercept + ["time"] * ("time" in data)
    covariates = [name for name in candidates if rng.random() < 0.25]
    if has_slopes:
        covariates += ["height"] * ("height" not in covariates)
        parameters["slope_variance"] = float(shortened(size * within(rng, 0.01, 10) / np.mean(data.height**2), 24))
        if rng.random() < 0.5:
            data["cheap"], covariates = (rng.permutation(n) % 4 > 0).astype(int), [*covariates, "cheap"]
            parameters["slope_variance2"] = float(shortened(size * within(rng, 0.01, 10), 24))
        features.append("slopes")
    knots = float(shortened(surface.width / within(rng, 0.5, 4), 24)) if has_slopes else None
    reml = bool((intercept or covariates) and rng.random() < 0.4)
    problem = Problem(pattern.__name__, surface, features, parameters, intercept, covariates, reml, data, knots)
    design = dense.design(problem, data)
    trend = design / abs(design).max(axis=0) @ rng.normal(0, pick(rng, 1, 30) * np.sqrt(size), design.shape[1])
    data["value"] = shortened(trend + np.linalg.cholesky(dense.matrix(problem, parameters)) @ rng.standard_normal(n))
    return problem


def roughen(rng, data, axes, parameters):
    """May repeat rows at one site, time and replicate, and make the noise wildly unequal. Returns the names of what it did."""
    n, done = len(data), []
    if rng.random() < 0.7 and ("noise" in data or parameters["nugget"] > 0):
        # Some stations keep one row, and a few get many.
        count = max(12, round(n / within(rng, 1.3, 20)))
        weights, place = rng.exponential(size=count) ** 2, [*axes, "station", *(name for name in ("time", "day") if name in data)]
        rows = rng.permutation(n)[np.r_[:count, rng.choice(count, n - count, p=weights / weights.sum())]]
        for name in place:
            data[name] = data[name].to_numpy()[rows]
        done.append("repeats")
    if "noise" in data and rng.random() < 0.7:
        factors = 4.0 ** rng.integers(pick(rng, 1, 4), size=n)
        factors[rng.integers(n, size=pick(rng, 1, n // 20))] = 4.0 ** rng.integers(12, 25)
        factors[rng.integers(n)] *= rng.integers(2)
        data["noise"] *= factors
        done.append("flagged")
    return done


def draw_parameters(rng, features, size, width):
    def smoothness():
        return pick(rng, 0.5, 1.5, 2.5, within(rng, 0.3, 3), within(rng, 0.3, 3))

    p = {"variance": size, "range": width * within(rng, 0.005, 0.3), "smoothness": smoothness(), "nugget": size * within(rng, 1e-3, 2)}
    if "nested" in features:
        p |= {"variance2": size * within(rng, 0.1, 10), "range2": p["range"] * within(rng, 2, 20), "smoothness2": smoothness()}
    if "anisotropic" in features:
        p |= {"ratio": within(rng, 0.1, 0.9), "angle": pick(rng, 0, 90, *rng.uniform(-180, 180, 4))}
    if "spacetime" in features:
        p["time_range"] = DAYS * within(rng, 0.05, 5)
    return {name: float(shortened(value, 24)) for name, value in p.items()}
