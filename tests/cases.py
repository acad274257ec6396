"""Seeded problems for the accuracy tests. A case depends only on its kind, the seed and its index."""

from dataclasses import dataclass

import exact
import numpy as np
import reference

LAYOUTS = ("uniform", "cities", "grid", "tracks", "line", "cube", "globe", "region")


@dataclass
class Case:
    name: str
    axes: tuple
    coordinates: np.ndarray
    values: np.ndarray
    parameters: dict
    tile: int | None = None
    solution: exact.Solution | None = None

    @property
    def sites(self):
        """The coordinates, and whether they are longitude and latitude."""
        return self.coordinates, self.axes[0] == "lon"

    @property
    def exact(self):
        """Computed once, so a case must not be changed after this is read."""
        if self.solution is None:
            self.solution = exact.Solution(*self.sites, self.values, self.parameters)
        return self.solution

    def csv(self):
        rows = np.column_stack([self.coordinates, self.values]).tolist()
        return "\n".join([",".join([*self.axes, "value"]), *(",".join(map(repr, row)) for row in rows)]) + "\n"

    def __str__(self):
        return f"{self.name}, {len(self.values)} sites, tile {self.tile}, {self.parameters}"


def log_uniform(rng, low, high):
    return float(np.exp(rng.uniform(np.log(low), np.log(high))))


def scatter(layout, n, rng):
    """The axes' names, the coordinates, and the size of the domain."""
    unit = rng.random((n, 2))
    if layout == "globe":
        lon_lat = np.column_stack([360 * unit[:, 0] - 180, np.degrees(np.arcsin(2 * unit[:, 1] - 1))])
        return ("lon", "lat"), lon_lat, 12000.0
    if layout == "region":  # across the date line
        return ("lon", "lat"), np.column_stack([(10 * unit[:, 0] + 355) % 360 - 180, 10 * unit[:, 1] - 50]), 1000.0
    if layout == "cube":
        return ("x", "y", "z"), rng.random((n, 3)), 1.0
    if layout == "cities":
        urban = rng.random((12, 2))[rng.zipf(1.5, n) % 12] + 0.015 * rng.standard_normal((n, 2))
        unit = np.where(rng.random((n, 1)) < 0.8, urban, unit)
    elif layout == "grid":
        side = int(np.ceil(np.sqrt(n)))
        unit = np.column_stack(np.divmod(np.arange(n), side)) / side
    elif layout == "tracks":
        unit = (np.cumsum(0.003 * rng.standard_normal((n, 2)), axis=0) + rng.random((n // 50 + 1, 2))[np.arange(n) // 50])
    elif layout == "line":
        unit[:, 1] = 0.5 * unit[:, 0]
    return ("x", "y"), unit, 1.0


def draw(sites, parameters, rng):
    """Values from the model, with just enough extra nugget that a singular one can be drawn too."""
    drawable = parameters | {"nugget": parameters["nugget"] + 1e-10 * parameters["variance"]}
    return reference.factor(reference.lower_covariance(*sites, drawable)) @ rng.standard_normal(len(sites[0]))


def rescale_values(case, scale):
    """Lowers the log-likelihood by exactly n log(scale)."""
    case.values = case.values * scale
    for name in ("variance", "nugget"):
        case.parameters[name] *= scale**2


def make(kind, seed, index, large=False):
    """Varied cases are what users do. Hostile ones push every dial further, often several at once."""
    hostile = kind == "hostile"
    rng = np.random.default_rng([seed, index, hostile])
    layout, traits = LAYOUTS[index % len(LAYOUTS)], []

    def has(trait, chance):
        drawn = rng.random() < chance * (1.5 if hostile else 1)
        traits.extend([trait] * drawn)
        return drawn

    n = int(rng.integers(1, 70) if has("tiny", 0.05) else rng.integers(300, 1100))
    n = int(log_uniform(rng, 1500, 8000)) if large else n
    axes, coordinates, size = scatter(layout, n, rng)
    if axes[0] == "x" and has("scaled", 0.3):
        size = log_uniform(rng, 1e-6, 1e9)
        coordinates = coordinates * size
    if axes[0] == "x" and has("offset", 0.2):
        coordinates = coordinates + size * log_uniform(rng, 10, 1e9 if hostile else 1e5)
    if hostile and axes[0] == "x" and has("outlier", 0.05):
        coordinates[0] += 1e8 * size

    smoothness = log_uniform(rng, 0.05, 10) if hostile else rng.uniform(0.3, 3.5)
    if has("round smoothness", 0.3):
        smoothness = rng.choice([0.5, 1.0, 1.5, 2.0, 2.5])
    parameters = {
        "variance": 1.0,
        "range": size * (log_uniform(rng, 1e-4, 30) if hostile else log_uniform(rng, 0.005, 0.5)),
        "smoothness": float(smoothness),
        "nugget": log_uniform(rng, 1e-10, 100) if hostile else log_uniform(rng, 1e-5, 1),
    }
    if has("no nugget", 0.15):
        parameters["nugget"] = 0.0
    if (hostile or parameters["nugget"]) and has("duplicates", 0.15):
        coordinates[rng.integers(n, size=n // 10)] = coordinates[rng.integers(n, size=n // 10)]
    if hostile and has("near duplicates", 0.1):
        coordinates[-1] = coordinates[0] * (1 - log_uniform(rng, 1e-13, 1e-6))

    case = Case("", axes, coordinates, None, parameters, int(rng.choice([32, 32, 48, 64, 100])))
    case.values = draw(case.sites, parameters, rng)
    if has("far from the truth", 0.25):
        for name in ("variance", "range", "nugget"):
            parameters[name] *= log_uniform(rng, 1 / 30, 30)
    if has("mean ignored", 0.1):
        case.values += log_uniform(rng, 1, 1e4 if hostile else 100)
    if hostile and has("spike", 0.05):
        case.values[rng.integers(n)] *= 1e6
    if hostile and has("zero values", 0.02):
        case.values[:] = 0
    if has("values scaled", 0.3):
        rescale_values(case, log_uniform(rng, *((1e-30, 1e30) if hostile else (1e-6, 1e6))))
    if has("near zero", 0.15):
        target = rng.choice([-1, 1]) * log_uniform(rng, 1e-4 if hostile else 0.1, 10)
        shift = (reference.loglik(*case.sites, case.values, parameters) - target) / n
        if abs(shift) < 30:
            rescale_values(case, float(np.exp(shift)))
        else:
            traits.pop()
    case.name = f"{kind} {seed}/{index}: " + ", ".join([layout, *traits])
    return case
