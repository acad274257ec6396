"""A model with its data, its dense likelihood, and the coordinates that a user searches in."""

from dataclasses import dataclass

import dense_knots
import numpy as np
import pandas as pd
from scipy.linalg import LinAlgError, cholesky, solve_triangular
from scipy.spatial.distance import cdist

OPTIONS = "scale", "slopes", "kinds", "effects", "shift", "reml", "near zero"
KNOTS = 40


def pick(rng, *choices):
    return choices[rng.integers(len(choices))]


class Dense:
    """The likelihood by the formulas of docs/models.md, with an intercept."""

    def __init__(self, data, options):
        self.data, self.options = data, options
        self.distances = cdist(data[["x", "y"]], data[["x", "y"]])
        self.of_slope = dense_knots.between(data, data, {"slope_variance": 1}, KNOTS)
        self.of_effects = np.equal.outer(data.group.to_numpy(), data.group.to_numpy())
        self.design = np.column_stack([np.ones(len(data))] + [data.height] * ("slopes" in options))

    def matrix(self, at):
        scaled = self.distances / at["range"]
        sigma = at["variance"] * np.exp(-scaled) * (1 + scaled if at["smoothness"] == 1.5 else 1)
        sigma += at.get("slope_variance", 0) * self.of_slope + at.get("effect_variance", 0) * self.of_effects
        sigma += np.diag(np.where(self.data.kind == 2, at.get("nugget2", at["nugget"]), at["nugget"]))
        scales = np.exp(at.get("scale_upland", 0) * (self.data.upland - self.data.upland.mean()).to_numpy())
        return sigma * np.outer(scales, scales)

    def loglik(self, at):
        values, (rows, terms) = self.data.value.to_numpy() + at.get("shift", 0), self.design.shape
        with np.errstate(all="ignore"):
            values = np.log(values) if "shift" in at else values
            try:
                lower = cholesky(self.matrix(at), lower=True)
                white = solve_triangular(lower, np.c_[self.design, values], lower=True)
            except (LinAlgError, ValueError):
                return -np.inf
            diagonal = abs(np.linalg.qr(white, mode="r").diagonal())
            loglik = -(rows * np.log(2 * np.pi) + diagonal[-1] ** 2) / 2 - np.log(lower.diagonal()).sum()
        if "reml" in self.options:
            plain = abs(np.linalg.qr(self.design, mode="r").diagonal())
            loglik += terms / 2 * np.log(2 * np.pi) - np.log(diagonal[:-1] / plain).sum()
        return loglik - values.sum() * ("shift" in at)


@dataclass
class Coordinates:
    """A free parameter is its `factor` times its coordinate, or times the exponential of that."""

    kind: str
    held: dict
    names: list
    factors: np.ndarray
    are_logs: np.ndarray
    start: np.ndarray
    bounds: np.ndarray | None

    def parameters(self, point):
        with np.errstate(over="ignore"):
            values = self.factors * np.where(self.are_logs, np.exp(point), point)
        return self.held | dict(zip(self.names, values.tolist(), strict=True))


@dataclass
class Problem:
    dense: Dense
    coordinates: Coordinates
    method: str

    def __str__(self):
        model = f"{len(self.dense.data)} rows with {', '.join(self.dense.options) or 'no option'} by {self.method}"
        return f"{model}; {', '.join(self.coordinates.names)} as {self.coordinates.kind}"

    def arguments(self):
        """Those of `cholla.Model`."""
        of_options = {
            "scale": {"scale": ["upland"]},
            "slopes": {"slopes": ["height"], "knots": KNOTS},
            "kinds": {"nugget_by": "kind"},
            "effects": {"effects": "group"},
            "shift": {"transform": "log"},
            "reml": {"reml": True},
        }
        chosen = [of_options.get(option, {}) for option in self.dense.options]
        return {"method": self.method} | {name: value for some in chosen for name, value in some.items()}


def draw(rng, rows):
    options = [option for option in OPTIONS if rng.random() < 0.3]
    data = pd.DataFrame(100 * rng.random((rows, 2)), columns=["x", "y"])
    data["upland"] = pick(rng, 1, 1e3) * (1 + np.sin(data.y / 20)) / 2
    data["height"] = pick(rng, 1, 1e4, 1e-3) * rng.lognormal(0, 0.5, rows)
    data["kind"], data["group"] = 1 + np.arange(rows) % 2, rng.permutation(rows) % 12
    size = 0.2 if "shift" in options else pick(rng, 1, 1e-4, 1e3)
    truth = {"variance": size, "range": rng.uniform(5, 20), "smoothness": pick(rng, 0.5, 1.5)}
    truth["nugget"] = size * pick(rng, 0.1, 0.1, 1e-5 if truth["smoothness"] > 1 else 0.03)
    further = {
        "kinds": {"nugget2": 3 * truth["nugget"]},
        "effects": {"effect_variance": size / 4},
        "slopes": {"slope_variance": size / 4 / np.mean(data.height**2)},
        "scale": {"scale_upland": 0.7 / data.upland.max()},
    }
    for option in options:
        truth |= further.get(option, {})
    dense = Dense(data, options)
    data["value"] = np.linalg.cholesky(dense.matrix(truth)) @ rng.standard_normal(rows)
    if "shift" in options:
        truth["shift"] = pick(rng, 1, 1e-8, 1e4) * 0.9 * np.exp(data.value.min())
        data["value"] = truth["shift"] * (np.exp(data.value - data.value.min()) / 0.9 - 1)
    if "near zero" in options:
        rescale(data, truth, np.exp(dense.loglik(truth) / rows))
    return Problem(dense, draw_coordinates(rng, truth), pick(rng, "cholesky", "multiscale"))


def rescale(data, truth, factor):
    data["value"] *= factor
    powers = {"shift": 1} if "shift" in truth else {name: 2 for name in truth if "variance" in name or "nugget" in name}
    truth |= {name: truth[name] * factor**power for name, power in powers.items()}


def draw_coordinates(rng, truth):
    names = [name for name in truth if name != "smoothness"]
    names = [name for name in names if rng.random() < 0.7] or names[-1:]
    values = np.array([truth[name] for name in names])
    start = values * np.exp(rng.uniform(-1.5, 1.5, len(names)))
    is_shift, is_scale = (np.array([name.startswith(it) for name in names]) for it in ("shift", "scale_"))
    start = np.where(is_shift, np.maximum(start, values), np.where(is_scale, 0, start))
    kind, ones = pick(rng, "logs", "logs", "multiples", "own units"), np.ones(len(names))
    if kind == "logs":
        return Coordinates(kind, truth, names, ones, ~is_scale, np.log(start + is_scale), None)
    factors = np.where(is_scale, values, start) if kind == "multiples" else ones
    bounds = np.c_[np.where(is_scale, -3, np.where(is_shift, 0.95, 0.02)), np.where(is_scale, 3, 20)]
    return Coordinates(kind, truth, names, factors, ones < 0, start / factors, bounds * (values / factors)[:, None])
