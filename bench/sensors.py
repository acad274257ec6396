"""Simulates a network of many sensors, and times one command on it.

    python bench/sensors.py fit --stations 20000 -- --nodes 1 --threads 4
    python bench/sensors.py loglik --case hourly --towns -- --gradient

Ranges are in mean spacings of the stations. Half of the gaps are outages of half the period.
See journal/decisions/large-panels.md.
"""

import argparse
import json
import os
import resource
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pandas as pd
from numpy.typing import NDArray

Array = NDArray[np.float64]

BINARY = os.environ.get("CHOLLA_BIN", Path(__file__).parents[1] / "target/release/cholla")
VARIANCES = {"variance": 40, "static_variance": 9, "nugget": 4, "effect_variance": 3, "drift_variance": 4}
CASES = {
    "daily": {"range": 40, "time_range": 2, "smoothness": 0.5},
    "hourly": {"range": 250, "time_range": 10, "smoothness": 0.5},
    "smooth": {"range": 30, "time_range": 10, "smoothness": 1.5},
}
# A field is a sum of so many random waves.
WAVES = 1000


def sites_of(rng: np.random.Generator, count: int, in_towns: bool) -> Array:
    sites = rng.random((count, 2))
    if in_towns:
        shares = np.arange(1, 151) ** -0.8 / np.sum(np.arange(1, 151) ** -0.8)
        town = rng.choice(150, count - count // 4, p=shares)
        sites[count // 4 :] = sites[town] + rng.normal(size=(len(town), 2)) * (0.005 + 0.1 * shares[town, None])
    return np.asarray(sites * count**0.5)


def simulated(rng: np.random.Generator, sites: Array, times: int, missing: float, p: dict[str, float]) -> pd.DataFrame:
    def field() -> Array:
        waves = rng.normal(size=(2, WAVES)) / np.sqrt(rng.chisquare(2 * p["smoothness"], WAVES)) / p["range"]
        phases, parts = rng.uniform(0, 2 * np.pi, WAVES), np.array_split(sites, len(sites) // 200 + 1)
        sums = [np.cos(part @ waves + phases, dtype=np.float32).sum(axis=1) for part in parts]
        return np.asarray(np.sqrt(2 / WAVES) * np.concatenate(sums))

    def white() -> Array:
        return rng.normal(size=len(sites))

    def term(draw: Callable[[], Array], variance: float, kept: float) -> Array:
        steps = [draw()]
        for _ in range(times - 1):
            steps.append(kept * steps[-1] + (np.sqrt(1 - kept**2) * draw() if kept < 1 else 0))
        return np.asarray(np.sqrt(variance) * np.array(steps).T)

    values = term(field, p["variance"], np.exp(-1 / p["time_range"])) + term(field, p["static_variance"], 1)
    values += term(white, p["drift_variance"], np.exp(-1 / p["drift_range"])) + term(white, p["effect_variance"], 1)
    values += term(white, p["nugget"], 0)
    into_outage = np.arange(times) - rng.integers(times // 2 + 1, size=(len(sites), 1))
    gaps = (rng.random((len(sites), 1)) < missing) & (into_outage >= 0) & (into_outage < times // 2)
    station, moment = np.nonzero(~gaps & (rng.random(gaps.shape) >= missing / 2))
    columns = {"x": sites[station, 0], "y": sites[station, 1], "time": moment, "value": 30 + values[station, moment]}
    return pd.DataFrame(columns).round(5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["fit", "loglik", "predict", "validate"])
    parser.add_argument("--case", choices=CASES, default="daily")
    parser.add_argument("--stations", type=int, default=20_000)
    parser.add_argument("--times", type=int, default=24)
    parser.add_argument("--missing", type=float, default=0.1)
    parser.add_argument("--towns", action="store_true", help="put three quarters of the stations in 150 towns")
    parser.add_argument("--seed", type=int)
    options, further = parser.parse_known_args()
    rng, point = np.random.default_rng(options.seed), VARIANCES | CASES[options.case] | {"drift_range": 30}
    rows = simulated(rng, sites_of(rng, options.stations, options.towns), options.times, options.missing, point)
    flags = ["--covariance=network", "--intercept", "--missing=none", "--json", *(it for it in further if it != "--")]
    if options.command != "fit":
        flags.append("--with=" + ",".join(f"{name}={value}" for name, value in point.items()))
    with tempfile.TemporaryDirectory() as folder:
        rows.to_csv(path := Path(folder, "sensors.csv"), index=False)
        began = time.monotonic()
        answer = json.loads(subprocess.run([BINARY, options.command, path, *flags], stdout=subprocess.PIPE).stdout)
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    shown = ("error", "loglik", "error_bound", "evaluations", "converged", "attempts", "rmse", "warnings")
    print({name: value for name, value in (answer | answer.get("report", {})).items() if name in shown})
    print(f"{time.monotonic() - began:.0f} s, {used.ru_utime + used.ru_stime:.0f} core-seconds", end=", ")
    print(f"{used.ru_maxrss / 2**20:.1f} GiB in the largest process")


if __name__ == "__main__":
    main()
