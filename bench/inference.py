"""Holds fits, tests and intervals against data that is drawn from a known model. See journal/runs/fits-checked.md.

    python bench/inference.py peaks SEED COUNT [--sites 100,500]    # against the truth, a grid, an optimizer and shuffled rows
    python bench/inference.py DESIGN,... SEED COUNT                 # the size of a test, and the coverage of intervals
    python bench/inference.py summary FILE...

The first two print a line of JSON for each dataset, and the last sums such lines up.
"""

import argparse
import itertools
import json
import sys
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.path[:0] = [str(Path(__file__).parents[1] / folder) for folder in ("tests", "tests/bugs/lib")]

import numpy as np
import pandas as pd
from _fits_dense import fitter, matern, short, tracks
from cluster import Refused
from scipy import interpolate, linalg, optimize

LAYOUTS = {
    "scattered": lambda rng, n: rng.random((n, 2)),
    "grid": lambda rng, n: np.column_stack(np.divmod(np.arange(n), side := round(n**0.5))) / side,
    "strip": lambda rng, n: rng.random((n, 2)) * [1, 0.05],
    "clusters": lambda rng, n: rng.random((12, 2))[which := rng.integers(12, size=n)] + 0.1 * 0.7 ** which[:, None] * rng.normal(size=(n, 2)),
    "tracks": lambda rng, n: tracks(rng, 5, n),
    "stations": lambda rng, n: rng.random((n // 3, 2))[rng.integers(n // 3, size=n)],
    "twins": lambda rng, n: rng.random((n // 2 + 1, 2))[np.arange(n) // 2] + 1e-4 * rng.normal(size=(n, 2)),
}
BOUNDS = {"smoothness": (0.05, 10), "smoothness2": (0.05, 10), "ratio": (1e-3, 1)}
LENGTHS, VARIANCES = ("range", "range2"), ("variance", "variance2", "nugget")


class Dense:
    """The likelihood of a table under the options of a fit."""

    def __init__(self, table, options):
        self.pairs = a, b = np.tril_indices(len(table), -1)
        if "replicate" in options:
            self.pairs = a, b = tuple(it[table.day.values[a] == table.day.values[b]] for it in (a, b))
        self.lags = [table[axis].values[a] - table[axis].values[b] if axis in table else 0 for axis in ("x", "y", "time")]
        self.known, mean = table.known.values if "noise" in options else np.zeros(len(table)), options["mean"]
        self.design = np.column_stack([np.ones(len(table)), table[mean.get("covariates", [])]])
        self.values, self.reml = table.value.values, mean.get("reml", False)

    def field(self, p, is_exact=False):
        (east, north, lag), turn = self.lags, np.radians(p.get("angle", 0))
        along, across = east * np.cos(turn) + north * np.sin(turn), north * np.cos(turn) - east * np.sin(turn)
        distance = np.sqrt(along**2 + (across / p.get("ratio", 1)) ** 2 + (lag * p["range"] / p.get("time_range", 1)) ** 2)
        lower, sill = 0, 0
        for k in ["", "2"][: 1 + ("range2" in p)]:
            lower = lower + p[f"variance{k}"] * (matern if is_exact else splined)(distance / p[f"range{k}"], p[f"smoothness{k}"])
            sill += p[f"variance{k}"]
        matrix = sill * np.eye(len(self.values))
        matrix[self.pairs] = lower
        return matrix

    def factor(self, p, field):
        return linalg.cholesky(field + np.diag(p["nugget"] + self.known), lower=True, check_finite=False)

    def loglik(self, p, field=None):
        try:
            factor = self.factor(p, self.field(p) if field is None else field)
        except (linalg.LinAlgError, ValueError):
            return -1e12
        white = linalg.solve_triangular(factor, np.column_stack([self.design, self.values]), lower=True, check_finite=False)
        *pivots, left = np.abs(np.diag(np.linalg.qr(white, "r")))
        restriction = np.log(pivots / np.abs(np.diag(np.linalg.qr(self.design, "r")))).sum() - len(pivots) * np.log(2 * np.pi) / 2
        return -len(white) / 2 * np.log(2 * np.pi) - np.log(np.diag(factor)).sum() - left**2 / 2 - self.reml * restriction

    def exactly(self, p):
        return self.loglik(p, self.field(p, True))

    def grid(self, unit, fixed):
        total = np.var(self.values - self.design @ np.linalg.lstsq(self.design, self.values)[0])
        for reach, smoothness in itertools.product(unit * np.geomspace(3e-4, 1, 9), [0.4, 1.2, 4]):
            field = self.field(p := {"variance": 1, "range": reach, "smoothness": smoothness} | fixed)
            for share in [0.03, 0.2, 0.5, 0.9, 0.999]:
                split = p | {"variance": share * total, "nugget": (1 - share) * total} | fixed
                yield self.loglik(split, field * split["variance"] / p["variance"]), split

    def climb(self, start, fixed):
        names = [name for name in start if name not in fixed]

        def model(x):
            moved = {name: start[name] + 20 * it if name == "angle" else start[name] * np.exp(it) for name, it in zip(names, x)}
            if "nugget" in moved:
                moved["nugget"] = (start["nugget"] ** 0.5 + x[names.index("nugget")] * (start["nugget"] + 1e-3 * start["variance"]) ** 0.5 / 2) ** 2
            return start | moved | {name: np.clip(moved[name], *BOUNDS[name]) for name in BOUNDS if name in moved}

        simplex = 0.3 * np.eye(len(names) + 1)[:, 1:]
        limits = {"initial_simplex": simplex, "maxfev": 40 * len(names), "fatol": 0.003, "xatol": 1}
        return model(optimize.minimize(lambda x: -self.loglik(model(x)), simplex[0], method="Nelder-Mead", options=limits).x)


def splined(distance, smoothness):
    logs = np.log(np.clip(distance, 1e-12, 100))
    knots, step = np.linspace(logs[distance > 0].min() - 0.1, logs.max() + 0.1, 800, retstep=True)
    piece = np.maximum((logs - knots[0]) / step, 0).astype(int)
    (a, b, c, d), x = (row[piece] for row in interpolate.CubicSpline(knots, matern(np.exp(knots), smoothness)).c), logs - knots[piece]
    return np.where(distance > 0, ((a * x + b) * x + c) * x + d, 1)


def drawn(rng, layout, count, truth, options):
    """A table in random units, the truth in those, and the unit of length. Known noise is about 0.2."""
    unit, size = 10.0 ** rng.integers(-3, 7), 10.0 ** rng.integers(-4, 5)
    truth = {name: it * (unit if name in LENGTHS else size**2 if name in VARIANCES else 1) for name, it in truth.items()}
    table = pd.DataFrame(unit * (LAYOUTS[layout](rng, count) + rng.choice([0, 40])), columns=["x", "y"])
    table = table.assign(value=0.0, known=size**2 * 0.2 * rng.lognormal(size=count), day=rng.integers(4, size=count), other=rng.normal(size=count))
    table = table.assign(east=table.x / unit - table.x.mean() / unit, **({"time": rng.integers(12, size=count)} if "time_range" in truth else {}))
    dense = Dense(table, options)
    field = dense.factor(truth, dense.field(truth, count < 2000)) @ rng.normal(size=count)
    return table.assign(value=field + size * 3), truth, unit


def peak_problem(rng, counts):
    def between(least, most):
        return float(np.exp(rng.uniform(np.log(least), np.log(most))))

    kind, layout = rng.choice(["weak", "weak", "strong", "strong", "trend", "trend", "nested", "anisotropic", "spacetime"]), rng.choice(list(LAYOUTS))
    truth = {"variance": 1, "range": between(0.003, 0.5), "smoothness": between(0.25, 3), "nugget": between(1e-3, 0.7)}
    truth |= {
        "weak": {"nugget": between(0.7, 20)},
        "nested": {"range": between(0.003, 0.04), "variance2": between(0.03, 3), "range2": between(0.08, 0.4), "smoothness2": 1.5},
        "anisotropic": {"ratio": rng.choice([1, 0.6, 0.2]), "angle": rng.uniform(0, 180), "range": between(0.03, 0.5)},
        "spacetime": {"time_range": between(0.2, 30)},
    }.get(kind, {})
    options = {"mean": {"intercept": True, "reml": bool(rng.random() < 0.4), "covariates": [[], [], ["other"], ["east", "other"]][rng.integers(4)]}}
    options |= {"noise": "known"} if rng.random() < 0.25 else {}
    options |= {"replicate": "day"} if rng.random() < 0.2 else {}
    options |= {"covariance": kind} if kind in ("nested", "anisotropic", "spacetime") else {}
    table, truth, unit = drawn(rng, layout, round(between(*counts)), truth, options)
    if kind == "trend":
        x, y = table.east, (table.y - table.y.mean()) / unit
        table["value"] += between(1, 100) * truth["variance"] ** 0.5 * [x + y, x * y + y * y, np.tanh(20 * (x + y)), np.sin(9 * x)][rng.integers(4)]
    fixed = [[], [], [], [], ["smoothness"], ["nugget"]][rng.integers(6)]
    return f"{kind}, {len(table)} {layout}", table, truth, unit, options | {"fixed": {name: truth[name] for name in fixed}}


def judge_peak(program, rng, counts):
    title, table, truth, unit, options = peak_problem(rng, counts)
    fit, line = program.fit(table, may_fail=True, **options), {"title": title, "options": options}
    if fit["state"] != "done":
        return line | {"faults": [fit["error"]["message"]]}
    again, dense, fixed = program.fit(table.sample(frac=1, random_state=1), **options), Dense(table, options), options["fixed"]
    others = {"truth": truth}
    if len(table) < 2000:
        others["optimizer"] = dense.climb(fit["parameters"], fixed)
        others["grid"] = max(dense.grid(unit, fixed), key=lambda it: it[0])[1] if "time_range" not in truth else truth
    if len(table) < 400:
        others["optimizer from the truth"] = dense.climb(truth, fixed)
    own = dense.exactly(fit["parameters"])
    faults = [f"{what} gains {gain:.2f} at {short(p)}" for what, p in others.items() if (gain := dense.exactly(p) - own) > 0.1]
    faults += [f"shuffled rows gain {again['loglik'] - fit['loglik']:.2f}"] * (abs(again["loglik"] - fit["loglik"]) > 0.1)
    faults += [f"not converged: {fit.get('warnings')}"] * (not fit["converged"])
    return line | {"faults": faults, "ends": short(fit["parameters"]), "evaluations": fit["evaluations"], "offset": own - fit["loglik"]}


def design(layout, count, test="", intervals="", fixed="", false=None, reml=False, covariates=(), options=None, **truth):
    """The parameters in `test` are tested at their true values, unless `false` gives a factor on those."""
    truth = {"variance": 1, "range": 0.1, "smoothness": 1, "nugget": 0.1} | truth
    options = {"mean": {"intercept": True, "reml": reml, "covariates": list(covariates)}, "intervals": intervals.split(), **(options or {})}
    return layout, count, truth, options, test.split(), fixed.split(), false or 1


NOISE, DAYS = {"noise": "known"}, {"replicate": "day"}
SHAPED, NESTED, TIMED = ({"covariance": it} for it in ("anisotropic", "nested", "spacetime"))
DESIGNS = {
    "plain": design("scattered", 128, "smoothness", "range", reml=True, range=0.06),
    "long": design("clusters", 100, "range", "variance", "smoothness", range=0.3, smoothness=0.5),
    "trend": design("scattered", 100, "variance", "range", "smoothness", covariates=["east", "other"], range=0.25, smoothness=0.5),
    "weak": design("tracks", 128, "variance", "range", "smoothness", covariates=["east"], smoothness=0.5, range=0.2, nugget=4),
    "faint": design("tracks", 128, "variance", "range", "smoothness", smoothness=0.5, range=0.2, nugget=30),
    "weak-nugget": design("scattered", 100, "nugget", range=0.02, nugget=1),
    "no-nugget": design("scattered", 100, "nugget", "nugget", options=NOISE, nugget=0),
    "tiny-nugget": design("grid", 100, "nugget", "smoothness", smoothness=1.5, nugget=1e-3),
    "smooth": design("stations", 120, "smoothness", "smoothness", reml=True, smoothness=10, range=0.02),
    "rough": design("twins", 100, "smoothness", "nugget", options=DAYS, smoothness=0.15, range=0.3),
    "pair": design("strip", 100, "range smoothness", range=0.03, smoothness=0.5),
    "isotropy": design("clusters", 100, "ratio", "", "smoothness", options=SHAPED, ratio=1, angle=0, range=0.15),
    "isotropy-grid": design("grid", 100, "ratio", "", "smoothness", options=SHAPED, ratio=1, angle=0, range=0.2, nugget=0.02),
    "isotropy-faint": design("scattered", 100, "ratio", "", "smoothness", options=SHAPED, ratio=1, angle=0, range=0.01, smoothness=0.5, nugget=0.3),
    "angle": design("scattered", 100, "angle", "ratio angle", "smoothness", options=SHAPED, ratio=0.4, angle=30, range=0.15),
    "ratio": design("tracks", 100, "ratio", "", "smoothness", options=SHAPED, ratio=0.4, angle=30, range=0.15),
    "no-field": design("scattered", 100, "variance", "", "range smoothness", variance=0, nugget=1),
    "one-field": design("scattered", 100, "variance2", "", "smoothness range2 smoothness2", options=NESTED, range=0.03, variance2=0, range2=0.2, smoothness2=1.5),
    "time": design("stations", 120, "time_range", "time_range", "smoothness", options=TIMED, range=0.2, time_range=3),
    "larger": design("tracks", 500, "smoothness", "range nugget", range=0.03),
    "larger-noise": design("clusters", 350, "range", "nugget", "smoothness", options=NOISE, smoothness=0.5, nugget=0.03),
    "larger-days": design("scattered", 500, "variance", "range", "smoothness", covariates=["east", "other"], options=DAYS, smoothness=0.5, range=0.25),
    "larger-faint": design("tracks", 350, "variance", "", "smoothness", smoothness=0.5, range=0.2, nugget=30),
    "ordinary": design("scattered", 1000, "range", "variance range smoothness nugget", smoothness=0.5),
    "false-smoothness": design("scattered", 200, "smoothness", false=0.25, smoothness=2, nugget=0.01),
    "false-isotropy": design("scattered", 150, "ratio", "", "smoothness", false=4, options=SHAPED, ratio=0.25, angle=70, range=0.3, nugget=0.02),
    "false-nugget": design("twins", 100, "nugget", "", "smoothness", false=1e-3),
}


def judge_design(program, rng, name):
    layout, count, truth, options, tested, fixed, factor = DESIGNS[name]
    table, truth, _ = drawn(rng, layout, count, truth, options)
    options = options | {"fixed": {it: truth[it] for it in fixed}, "test": {it: factor * truth[it] for it in tested}}
    try:
        fit = program.fit(table, may_fail=True, standard_errors=True, **options)
    except Refused as refusal:
        fit = {"error": refusal.message}
    return {"truth": truth, "fit": {it: fit.get(it) for it in "error converged parameters loglik evaluations warnings test intervals uncertainty".split()}}


def batch(name, seed, indices, counts):
    with fitter() as program:
        for index in indices:
            rng, start = np.random.default_rng([seed, index]), time.monotonic()
            line = judge_peak(program, rng, counts) if name == "peaks" else judge_design(program, rng, name)
            print(json.dumps({"design": name, "case": f"{seed}:{index}", "seconds": round(time.monotonic() - start, 1)} | line) + "\n", end="", flush=True)


def events(truth, fit):
    yield "not converged", not fit["converged"]
    if fit["converged"]:
        yield "no test", not fit["test"]
        yield "rejects", bool(fit["test"]) and fit["test"]["p_value"] <= 0.05
        yield "an end not found", any("was not found;" in it for it in fit["warnings"] or [])
        for it in fit["intervals"] or []:
            value, (lower, upper) = truth[it["name"]], (end if end is not None else side * np.inf for side, end in [(-1, it["lower"]), (1, it["upper"])])
            turns = [-180, 0, 180] if it["name"] == "angle" else [0]
            yield f"{it['name']} missed", not any(lower <= value + turn <= upper for turn in turns)


def summary(files):
    lines, counts = [json.loads(line) for file in files for line in Path(file).read_text().splitlines() if line.startswith("{")], defaultdict(lambda: defaultdict(list))
    for line in lines:
        for what, has_happened in events(line["truth"], line["fit"]) if "fit" in line else [("faulty", bool(line["faults"]))]:
            counts[line["design"]][what].append(has_happened)
        if line.get("faults"):
            print(line["case"], line["title"], line["options"], "\n    " + "\n    ".join([f"ends at {line.get('ends')}", *line["faults"]]))
    for name, its in counts.items():
        print(f"{name}, {len(next(iter(its.values())))} datasets:", ", ".join(f"{what} {100 * np.mean(it):.1f}%" for what, it in its.items() if any(it) or what == "rejects"))


if __name__ == "__main__":
    if sys.argv[1:2] == ["summary"]:
        sys.exit(summary(sys.argv[2:]))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", type=lambda it: it.split(","))
    parser.add_argument("seed", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--sites", type=lambda it: list(map(int, it.split(","))), default=[100, 500])
    parser.add_argument("--case", type=int, nargs="+")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    indices = options.case or range(options.count)
    with ProcessPoolExecutor(options.jobs) as pool:
        batches = itertools.product([indices[first : first + 25] for first in range(0, len(indices), 25)], options.names)
        for done in [pool.submit(batch, name, options.seed, it, options.sites) for it, name in batches]:
            done.result()
