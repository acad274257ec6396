"""Variances of maps and of leave-one-out where many noisy rows lie close together, site by site. As a script, a survey."""

import argparse
import json
import re
import resource
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pandas as pd
import reference
from cluster import BINARY
from scipy.interpolate import CubicSpline
from scipy.linalg import solve_triangular


def scattered(rng, count, axes=2):
    return rng.random((count, axes))


def tracks(rng, count, axes=2):
    """Each bends at random, and is sampled in even steps."""
    length = count // (lines := rng.integers(3, 13))
    headings = rng.normal(size=(lines, 1, axes)) + np.cumsum(rng.normal(size=(lines, length, axes)), axis=1) / length**0.5
    steps = headings / np.linalg.norm(headings, axis=2, keepdims=True) * 1.5 / length
    return np.abs((rng.random((lines, 1, axes)) + np.cumsum(steps, axis=1) + 1) % 2 - 1).reshape(-1, axes)


def survey_lines(rng, count):
    lines = rng.integers(3, 12)
    return np.c_[rng.random(count), (np.arange(count) % lines + 0.5) / lines + rng.choice([0, 1e-3]) * rng.normal(size=count)]


def swaths(rng, count):
    along = rng.random(count)
    return np.c_[along, (rng.integers(4, size=count) + along + 0.2 * rng.random(count)) / 5]


def clusters(rng, count):
    centres, widths = rng.random((40, 2)), 10 ** rng.uniform(-4, -1.5, (40, 1))
    which = rng.integers(40, size=count)
    return centres[which] + widths[which] * rng.normal(size=(count, 2))


def gap(rng, count):
    points = rng.random((3 * count, 2))
    return points[np.linalg.norm(points - rng.uniform(0.3, 0.7, 2), axis=1) > 0.3][:count]


LAYOUTS = {
    "stations": lambda rng, count: scattered(rng, count // 3),
    "tracks": tracks,
    "lines": survey_lines,
    "swaths": swaths,
    "clusters": clusters,
    "gap": gap,
    "space": lambda rng, count: scattered(rng, count, 3),
    "flights": lambda rng, count: tracks(rng, count, 3),
}
FEATURES = "plain", "known noise", "lon/lat", "replicates", "time"


@dataclass
class Case:
    """`places` are distinct, and `rows` has the place of each row of the data."""

    name: str
    places: pd.DataFrame
    rows: np.ndarray
    known: np.ndarray | None
    new: pd.DataFrame
    parameters: dict

    def __str__(self):
        return f"{self.name}, {len(self.rows)} rows, " + " ".join(f"{name} {value:.2g}" for name, value in self.parameters.items())

    def covariance(self, a, b):
        p, axes = self.parameters, [name for name in ("x", "y", "z", "lon", "lat") if name in a]
        scaled = reference.distances(a[axes].to_numpy(), b[axes].to_numpy(), "lon" in a) / p["range"]
        if "time" in a:
            scaled = np.hypot(scaled, np.subtract.outer(a["time"].to_numpy(), b["time"].to_numpy()) / p["time_range"])
        # A table in the logarithm of the distance is good to 1e-13, and far quicker than the Bessel function.
        knots = np.linspace(-40, 7, 100_000)
        table = CubicSpline(knots, reference.correlation(np.exp(knots), p["smoothness"]))
        same = np.equal.outer(a["day"].to_numpy(), b["day"].to_numpy()) if "day" in a else 1
        return p["variance"] * table(np.log(scaled.clip(*np.exp(knots[[0, -1]])))) * same

    def exact(self, every):
        """Values drawn from the model; and with no mean, the variances at every so many new sites, and rows left out."""
        noise = self.parameters["nugget"] + (np.zeros(len(self.rows)) if self.known is None else self.known)
        precision, rng = np.bincount(self.rows, 1 / noise), np.random.default_rng(0)
        blocks = (self.places[start : start + 1000] for start in range(0, len(self.places), 1000))
        sigma = np.vstack([self.covariance(block, self.places) for block in blocks])
        sigma[np.diag_indices_from(sigma)] += 1 / precision
        lower, errors = reference.factor(sigma), noise**0.5 * rng.normal(size=len(noise))
        values = (lower @ rng.normal(size=len(lower)) - np.bincount(self.rows, errors / noise) / precision)[self.rows] + errors

        def of_field(at):
            white = solve_triangular(lower, self.covariance(self.places, at), lower=True, check_finite=False)
            return self.parameters["variance"] - (white**2).sum(0)

        some = slice(None, None, every * max(1, len(self.rows) // len(self.new)))
        left_out = noise[some] / (1 - of_field(self.places.iloc[self.rows[some]]) / noise[some])
        return values, {"predict": (slice(None, None, every), of_field(self.new[::every])), "validate": (some, left_out)}

    def run(self, command, values, folder, *more):
        """The program's summary, and its variances."""
        data = self.places.iloc[self.rows].assign(value=values, **({} if self.known is None else {"known": self.known}))
        data.to_csv(folder / "data.csv", index=False)
        self.new.to_csv(folder / "new.csv", index=False)
        words = [f"--{name}={value}" if name != "time_range" else f"--with={name}={value}" for name, value in self.parameters.items()]
        words += ["--covariance=spacetime"] * ("time" in data) + ["--replicate=day"] * ("day" in data) + ["--noise=known"] * ("known" in data)
        words += ["--at=new.csv"] * (command == "predict") + ["--no-intercept", "--out=out.csv", "--json", *more]
        done = subprocess.run([BINARY, command, "data.csv", *words], cwd=folder, capture_output=True, text=True, check=False)
        summary = json.loads(done.stdout) | {"stderr": done.stderr}
        return summary, None if done.returncode else pd.read_csv(folder / "out.csv")["variance"].to_numpy()


def draw(seed, index, count, new_sites):
    """About `count` places. Cases take the layouts and the features in turn."""
    rng, layout, feature = np.random.default_rng([seed, index]), list(LAYOUTS)[index % 8], FEATURES[index % 5]
    points = np.unique(LAYOUTS[layout](rng, count), axis=0)
    if feature == "replicates":
        points = points[: len(points) // 3 * 3]
    # New sites are anywhere, or close to the data.
    near = points[rng.integers(len(points), size=new_sites // 4)]
    points = np.r_[points, rng.random((new_sites - len(near), points.shape[1])), near + 1e-3 * rng.normal(size=near.shape)]
    length, variance = 10 ** rng.uniform(-3, 5), 10 ** rng.uniform(-6, 6)
    if feature == "lon/lat" and points.shape[1] == 2:
        degrees = rng.uniform(1, 100)
        table, length = pd.DataFrame((points - 0.5) * degrees + [rng.uniform(-100, 100), 20], columns=["lon", "lat"]), 111 * degrees
    else:
        table = pd.DataFrame((points + rng.choice([0, 100])) * length, columns=list("xyz")[: points.shape[1]])
    parameters = {"variance": variance, "range": length * 10 ** rng.uniform(-1.5, -0.3)}
    parameters |= {"smoothness": rng.choice([0.5, 1.5, 2.5, rng.uniform(0.3, 4)]), "nugget": variance * 10 ** rng.uniform(-2, 0.7)}
    if feature == "replicates":
        table["day"] = rng.integers(3, size=len(table))
    if feature == "time":
        table["time"], parameters["time_range"] = rng.integers(20, size=len(table)), rng.uniform(5, 60)
    places, new = table[:-new_sites], table[-new_sites:].sample(frac=1, random_state=rng)
    rows = np.repeat(np.arange(len(places)), rng.integers(1, 60 if layout == "stations" else rng.choice([2, 2, 8]), len(places)))
    known = parameters["nugget"] * 10 ** rng.uniform(-1, 3, len(rows)) if feature == "known noise" else None
    if known is not None:
        parameters["nugget"] /= 100
    return Case(f"{layout}, {feature}", places, rng.permutation(rows), known, new, parameters)


def admitted(summary):
    """How many variances may be more than 1% too large, and the largest share by which any may be."""
    found = re.search(r"variances at (\d+) of .* at most ([\d.]+)%", " ".join(summary.get("warnings", [])))
    return (int(found[1]), float(found[2]) / 100) if found else (0, 0.01)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, usual in ("seed", 1), ("first", 0), ("cases", 40), ("places", 9000), ("new", 6000), ("threads", 4):
        parser.add_argument(f"--{name}", type=int, default=usual)
    options, is_wrong = parser.parse_args(), False
    for index in range(options.first, options.cases):
        case = draw(options.seed, index, options.places, options.new)
        values, expected = case.exact(every=max(1, options.new // 1500))
        for command, (some, exact) in expected.items():
            with tempfile.TemporaryDirectory() as folder:
                before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
                summary, found = case.run(command, values, Path(folder), f"--threads={options.threads}")
                seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
            if found is None:
                print(f"REFUSED {index} {command} {case}: {summary}", flush=True)
                continue
            excess, (loose, most), rounding = found[some] / exact - 1, admitted(summary), 1e-11 * case.parameters["variance"] / exact
            is_right = (excess >= -rounding).all() and (excess <= summary["variance_error_bound"] / exact + rounding).all()
            is_right &= (excess > 0.01).sum() <= loose and excess.max() <= most
            is_wrong |= not is_right
            figures = f"median {np.median(excess):8.1e} worst {excess.max():8.1e} {seconds:6.1f} core-s"
            print("ok   " if is_right else "WRONG", f"{index:3} {command:8}", figures, f"{loose} loose, by {most:.1%};" * bool(loose), case, flush=True)
    raise SystemExit(is_wrong)


if __name__ == "__main__":
    main()
