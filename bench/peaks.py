"""Holds fits of drawn data against the truth, a dense grid, a dense optimizer and their own shuffled rows.

    python bench/peaks.py SEED COUNT [--kinds weak,trend] [--sites 100,500] [--case N]

It prints each fit that has not converged, or that is more than 0.1 below one of those.
"""

import argparse
import itertools
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.path[:0] = [str(Path(__file__).parents[1] / folder) for folder in ("tests", "tests/bugs/lib")]

import numpy as np
import pandas as pd
from _fits_dense import fitter, matern, short, town_and_country, tracks
from scipy import interpolate, linalg, optimize

KINDS = ["weak", "strong", "trend", "town", "smooth", "nested", "anisotropic", "solid", "both"]
BOUNDS = {"smoothness": (0.05, 10), "smoothness2": (0.05, 10), "ratio": (1e-3, 1)}


def layout(rng, count, kind):
    which = rng.choice(["scattered", "clusters", "tracks", "stations", "town"])
    if kind == "solid":
        return "solid", rng.random((count, 3))
    if kind == "town" or which == "town":
        town = int(count * rng.uniform(0.1, 0.5))
        return "town", town_and_country(rng, town, count - town, 0.002)
    if which == "clusters":
        return which, rng.random((8, 2))[rng.integers(8, size=count)] + 0.03 * rng.normal(size=(count, 2))
    if which == "stations" and kind != "smooth":
        repeats = rng.choice([2, 3, 8, 20] if count > 400 else [2, 3])
        return f"stations*{repeats}", np.repeat(rng.random((count // repeats, 2)), repeats, axis=0)
    return (which, tracks(rng, 6, count)) if which == "tracks" else ("scattered", rng.random((count, 2)))


def correlation(distance, smoothness, is_exact):
    if is_exact:
        return matern(distance, smoothness)
    logs = np.log(np.clip(distance, 1e-12, 700))
    knots, step = np.linspace(logs.min() - 0.1, logs.max() + 0.1, 3000, retstep=True)
    piece = ((logs - knots[0]) / step).astype(int)
    (a, b, c, d), x = (row[piece] for row in interpolate.CubicSpline(knots, matern(np.exp(knots), smoothness)).c), logs - knots[piece]
    return np.where(distance > 0, ((a * x + b) * x + c) * x + d, 1)


class Dense:
    def __init__(self, sites, values, is_exact):
        self.pairs = np.tril_indices(len(sites))
        self.lags, self.is_exact = sites[self.pairs[0]] - sites[self.pairs[1]], is_exact
        self.vectors = np.column_stack([np.ones(len(sites)), values])

    def field(self, p):
        (east, north, *up), turn = self.lags.T, np.radians(p.get("angle", 0))
        along, across = east * np.cos(turn) + north * np.sin(turn), north * np.cos(turn) - east * np.sin(turn)
        distance = np.sqrt(along**2 + (across / p.get("ratio", 1)) ** 2 + sum(it**2 for it in up))
        matrix = np.zeros((len(self.vectors),) * 2)
        for k in ["", "2"][: 1 + ("range2" in p)]:
            matrix[self.pairs] += p[f"variance{k}"] * correlation(distance / p[f"range{k}"], p[f"smoothness{k}"], self.is_exact)
        return matrix

    def loglik(self, p, field=None):
        """At the best multiple of the matrix."""
        count = len(self.vectors)
        try:
            factor = linalg.cholesky((self.field(p) if field is None else field) + p["nugget"] * np.eye(count), lower=True)
        except (linalg.LinAlgError, ValueError):
            return -1e12
        ones, values = linalg.solve_triangular(factor, self.vectors, lower=True).T
        square = values @ values - (ones @ values) ** 2 / (ones @ ones)
        return -count / 2 * (np.log(2 * np.pi * square / count) + 1) - np.log(np.diag(factor)).sum()

    def grid(self, unit):
        for reach, smoothness in itertools.product(unit * np.geomspace(2e-4, 2, 11), [0.3, 1.5, 5]):
            field = self.field(p := {"variance": 1, "range": reach, "smoothness": smoothness})
            yield from ((self.loglik(p | {"nugget": it}, field), p | {"nugget": it}) for it in [1e-6, 1e-3, 0.03, 0.3, 1, 5, 30])

    def climb(self, start):
        names = [name for name in start if name != "variance"]

        def model(x):
            moved = {name: start[name] + 20 * it if name == "angle" else start[name] * np.exp(it) for name, it in zip(names, x)}
            return start | moved | {name: np.clip(moved[name], *BOUNDS[name]) for name in BOUNDS if name in moved}

        simplex = 0.3 * np.eye(len(names) + 1)[:, 1:]
        found = optimize.minimize(lambda x: -self.loglik(model(x)), simplex[0], method="Nelder-Mead", options={"initial_simplex": simplex, "maxfev": 40 * len(names)})
        return -found.fun, model(found.x)


def problem(rng, kind, count):
    def between(least, most):
        return np.exp(rng.uniform(np.log(least), np.log(most)))

    name, sites = layout(rng, count, kind)
    truth = {"variance": 1, "range": between(0.02, 0.4), "smoothness": rng.choice([0.5, 1, 1.5, 2.5]), "nugget": between(0.01, 0.5)}
    truth |= {
        "weak": {"range": between(0.002, 0.3), "nugget": between(0.5, 30)},
        "town": {"range": between(2e-4, 2e-3)},
        "smooth": {"range": between(0.02, 0.06), "smoothness": 2.5, "nugget": 0 if name == "scattered" else 1e-6},
    }.get(kind, {})
    if kind in ("nested", "both"):
        truth |= {"range": between(0.003, 0.03), "variance2": between(0.05, 3), "range2": between(0.08, 0.3), "smoothness2": 1.5}
    if kind in ("anisotropic", "solid", "both"):
        truth |= {"ratio": rng.choice([1, 1, 0.5, 0.1]), "angle": rng.uniform(0, 180)}
    noise, (x, y) = rng.normal(size=len(sites)), sites.T[:2]
    if kind == "trend":
        surface = [10 * x, 20 * ((x - 0.4) ** 2 + (y - 0.5) ** 2), 3 * np.sin(4 * x) * np.cos(3 * y)][shape := rng.integers(3)]
        return f"{name}, surface {shape}, noise {(spread := between(0.01, 1)):.2g}", sites, surface + spread * noise, None
    matrix = Dense(sites, noise, True).field(truth) + truth["nugget"] * np.eye(len(sites))
    return name, sites, linalg.cholesky(matrix, lower=True) @ noise, truth


def judge(program, seed, index, kinds, counts):
    rng, kind = np.random.default_rng([seed, index]), kinds[index % len(kinds)]
    name, sites, values, truth = problem(rng, kind, int(np.exp(rng.uniform(*np.log(counts)))))
    unit = 10.0 ** rng.integers(-2, 6)
    table = pd.DataFrame(unit * sites, columns=list("xyz"[: sites.shape[1]])).assign(value=10.0 ** rng.integers(-3, 4) * values)
    covariance = {"nested": "nested", "anisotropic": "anisotropic", "solid": "anisotropic", "both": "nested,anisotropic"}.get(kind, "matern")
    start = time.monotonic()
    fit = program.fit(table, may_fail=True, covariance=covariance)
    title = f"{index} {kind}, {len(table)} {name}: {fit['evaluations']} evaluations in {time.monotonic() - start:.1f} s"
    if fit["state"] != "done":
        return title, [fit["error"]["message"]]
    dense = Dense(unit * sites, table.value, kind in ("trend", "smooth"))
    again = program.fit(table.sample(frac=1, random_state=1), covariance=covariance)
    others = {"grid": max(dense.grid(unit), key=lambda it: it[0]), "optimizer": dense.climb(fit["parameters"])}
    others["optimizer from the grid"] = dense.climb(others["grid"][1])
    if truth:
        truth |= {name: unit * truth[name] for name in ("range", "range2") if name in truth}
        others |= {"truth": (dense.loglik(truth), truth), "optimizer from the truth": dense.climb(truth)}
    faults = [f"{what} gains {it - fit['loglik']:.2f} at {short(p)}" for what, (it, p) in others.items() if it > fit["loglik"] + 0.1]
    faults += [f"shuffled rows gain {again['loglik'] - fit['loglik']:.2f}"] * (abs(again["loglik"] - fit["loglik"]) > 0.1)
    faults += ["NOT CONVERGED"] * (not fit["converged"])
    return title, faults and [f"ends at {short(fit['parameters'])}", *faults]


def batch(seed, indices, kinds, counts):
    with fitter() as program:
        for index in indices:
            title, faults = judge(program, seed, index, kinds, counts)
            print("\n    ".join([f"{'WRONG' if faults else 'ok'} {title}", *faults]), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--kinds", type=lambda it: it.split(","), default=KINDS)
    parser.add_argument("--sites", type=lambda it: list(map(int, it.split(","))), default=[100, 500])
    parser.add_argument("--case", type=int, nargs="+")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    indices = options.case or range(options.count)
    with ProcessPoolExecutor(options.jobs) as pool:
        batches = [indices[first : first + 5] for first in range(0, len(indices), 5)]
        for done in [pool.submit(batch, options.seed, it, options.kinds, options.sites) for it in batches]:
            done.result()
