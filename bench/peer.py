#!/usr/bin/env python3
"""Fits real data with Cholla and with GPBoost (Vecchia, 20 neighbours), on the same cores, one after the other.

    bench/peer.py FOLDER/*.csv.gz --threads 8

It installs GPBoost in a virtual environment of its own. Both fit a Matérn field with a nugget and an intercept, with the
smoothness estimated and with it fixed. Cholla's time includes starting a node, reading the file and standard errors;
GPBoost's includes none of those. `ahead` is how far Cholla's exact log-likelihood is above that at GPBoost's estimates.
"""

import argparse
import csv
import gzip
import json
import math
import os
import resource
import subprocess
import sys
import time
from pathlib import Path

import harness

PEER = "gpboost==1.8.0"
NEIGHBOURS = 20
EARTH_RADIUS_KM = 6371


def fit_by_peer(path, smoothness, threads):
    """Runs in the peer's environment. Longitudes and latitudes become points in space, so distances are Cholla's chords."""
    import gpboost
    import numpy as np

    with (gzip.open if path.endswith(".gz") else open)(path, "rt") as file:
        rows = list(csv.DictReader(file))
    column = lambda name: np.array([float(row[name]) for row in rows])
    if "lon" in rows[0]:
        lon, lat = np.radians(column("lon")), np.radians(column("lat"))
        sites = EARTH_RADIUS_KM * np.column_stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])
    else:
        sites = np.column_stack([column(axis) for axis in "xyz" if axis in rows[0]])
    shape = {"cov_function": "matern", "cov_fct_shape": smoothness} if smoothness else {"cov_function": "matern_estimate_shape"}
    values, began, used = column("value"), time.monotonic(), time.process_time()
    model = gpboost.GPModel(gp_coords=sites, gp_approx="vecchia", num_neighbors=NEIGHBOURS, num_parallel_threads=threads, **shape)
    model.fit(y=values, X=np.ones((len(rows), 1)))
    costs = {"seconds": time.monotonic() - began, "core_seconds": time.process_time() - used}
    nugget, variance, length, smoothness = [*map(float, np.ravel(model.get_cov_pars())), smoothness][:4]
    # It divides distances by `length / sqrt(2 nu)`.
    return costs | {"parameters": {"variance": variance, "range": length / math.sqrt(2 * smoothness), "smoothness": smoothness, "nugget": nugget}}


def timed(command, options):
    """What a command prints as JSON, and what it cost. Only the cost if it failed or was too slow."""
    used = lambda: sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    began, before = time.monotonic(), used()
    done = subprocess.run(["timeout", str(options.timeout), *map(str, command)], capture_output=True, text=True)
    costs = {"seconds": time.monotonic() - began, "core_seconds": used() - before}
    return costs | (json.loads(done.stdout.splitlines()[-1]) if done.returncode == 0 else {})


def compare(path, smoothness, python, options):
    where = ["--nodes", 1, "--threads", options.threads, "--json"]
    ours = timed([options.binary, "fit", path, *where, *([f"--fix=smoothness={smoothness}"] if smoothness else [])], options)
    peer = timed([python, __file__, "--as-peer", path, smoothness, options.threads], options)
    flags = [f"--{name}={value}" for name, value in peer.get("parameters", {}).items()]
    exact = timed([options.binary, "loglik", path, "--intercept", *flags, *where], options) if flags else {}
    ahead = ours.get("loglik", math.nan) - exact.get("loglik", math.nan)
    cost = lambda run: f"{run['seconds']:9.1f}{' ' if 'parameters' in run else '!'}{run['core_seconds']:8.0f}"
    print(
        f"{Path(path).name:22}{smoothness or 'estimated':>10}{ours.get('evaluations', '-'):>6}{cost(ours)}{cost(peer)}"
        f"{peer['seconds'] / ours['seconds']:8.1f}{ahead:12.2f}",
        flush=True,
    )


def main():
    if sys.argv[1:2] == ["--as-peer"]:
        return print(json.dumps(fit_by_peer(sys.argv[2], float(sys.argv[3]), int(sys.argv[4]))))
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("files", nargs="+")
    parser.add_argument("--binary", default=harness.BINARY)
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--smoothness", type=float, nargs="+", default=[0, 0.5], help="0 estimates it; GPBoost is quickest at 0.5, 1.5 and 2.5")
    parser.add_argument("--timeout", type=float, default=3600, metavar="SECONDS", help="a fit that fails or takes longer is marked with !")
    parser.add_argument("--venv", type=Path, default=Path(__file__).resolve().parents[1] / "target/peer")
    options = parser.parse_args()
    if not (python := options.venv / "bin/python").exists():
        subprocess.run([sys.executable, "-m", "venv", options.venv], check=True)
    subprocess.run([python, "-m", "pip", "install", "--quiet", "--disable-pip-version-check", PEER], check=True)
    print(f"{'file':22}{'smoothness':>10}{'evals':>6}{'Cholla s':>9} {'core-s':>8}{'GPBoost':>9} {'core-s':>8}{'faster':>8}{'ahead':>12}", flush=True)
    for path in options.files:
        for smoothness in options.smoothness:
            compare(path, smoothness, python, options)


if __name__ == "__main__":
    main()
