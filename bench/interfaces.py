#!/usr/bin/env python3
"""Times every feature through HTTP, the shell, Python and R, from the user's files to the answer in hand.

    bench/interfaces.py --sites 500 --cells 400
    bench/interfaces.py --sites 100000 --cells 250000

The interfaces take turns, each run on a fresh node. An interpreter's start is not timed, nor is the fit that R needs
before it can predict. A dash stands for a feature that an interface lacks.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple

import harness
import numpy as np
import pandas as pd
from reading import client_environment

MATERN = {"variance": 1.0, "range": 0.1, "smoothness": 0.5, "nugget": 0.05}
NETWORK = {"time_range": 2, "static_variance": 0.5, "drift_variance": 0.1, "drift_range": 30, "effect_variance": 0.2}
PAIR = {"scale2": 1.5, "correlation": 0.5, "nugget2": 0.1}
INTERFACES = ["http", "shell", "python", "r"]


class Feature(NamedTuple):
    """What each interface adds to its usual words. Python and R have `DATA`, and the parameters as `P`."""

    http: dict[str, Any] | None
    shell: str
    python: str | None
    r: str | None
    further: dict[str, float] | None = None
    data: str = "sites.csv"


def likelihood(options: dict[str, str], further: dict[str, float], data: str = "sites.csv") -> Feature:
    flags = "".join(f" --{name} {it}" for name, it in options.items())
    words = "".join(f", {name}='{it}'" for name, it in options.items())
    calls = f"cholla.Model(DATA{words}).evaluate(P)", f"cholla_likelihood(value ~ 1, DATA{words})(P, strict = TRUE)"
    return Feature(options, f"loglik{flags}", *calls, further, data)


def prediction(request: dict[str, Any], flags: str, python: str, r: str) -> Feature:
    request = request | {"predict_at": "cells.csv"}
    return Feature(request, f"predict --at cells.csv {flags}", f"cholla.Model(DATA).{python}", r)


FEATURES = {
    "loglik": likelihood({}, {}),
    "gradient": Feature(
        {"gradient": True},
        "loglik --gradient",
        "cholla.Model(DATA).evaluate(P, gradient=True)",
        "cholla_likelihood(value ~ 1, DATA)(P, strict = TRUE, gradient = TRUE)",
    ),
    "fit": Feature({"optimize": {}}, "fit", "cholla.Model(DATA).fit()", "cholla(value ~ 1, DATA)"),
    "validate": Feature({"leave_one_out": True}, "validate", "cholla.Model(DATA).validate(P)", "cholla_validate(FIT)"),
    "map": prediction({}, "--out out.csv", "predict(P, 'cells.csv')", "predict(FIT, 'cells.csv')"),
    "draws": prediction(
        {"draws": 20, "seed": 1},
        "--draws 20 --out out.csv",
        "predict(P, 'cells.csv', draws=20)",
        "predict(FIT, 'cells.csv', nsim = 20)",
    ),
    "regions": prediction(
        {"regions": {"column": "region"}, "draws": 20, "seed": 1},
        "--regions region --draws 20 --regions-out out.csv",
        "predict_regions(P, 'cells.csv', 'region', draws=20)",
        "{ cells <- cholla_read('cells.csv'); cholla_predict_regions(FIT, cells, cells$region, nsim = 20) }",
    ),
    "effects": likelihood({"effects": "station"}, {"effect_variance": 0.2}, "panel.csv"),
    "logs": likelihood({"transform": "log"}, {"shift": 10}),
    "network": likelihood({"covariance": "network"}, NETWORK, "panel.csv"),
    "pollutants": Feature(
        {"covariance": "network,bivariate", "nugget_by": "kind", "mean": {"intercept": True, "covariates": ["kind"]}},
        "loglik --covariance network --value value,other",
        "cholla.Model(DATA, ['value', 'other'], covariance='network').evaluate(P)",
        "cholla_likelihood(cbind(value, other) ~ 1, DATA, covariance = 'network')(P, strict = TRUE)",
        NETWORK | PAIR,
        "panel.csv",
    ),
    "plan": Feature(None, "plan --nodes 16", None, None),
}
PYTHON = """import json, sys, time, cholla
DATA, P, start = sys.argv[1], json.loads(sys.argv[2]), time.monotonic()
{}
print(time.monotonic() - start)"""
R = """library(cholla); DATA <- commandArgs(TRUE)[1]; P <- unlist(jsonlite::parse_json(commandArgs(TRUE)[2]))
work <- quote({})
if ("FIT" %in% all.vars(work)) FIT <- cholla(value ~ 1, DATA, fixed = P)
cat(system.time(eval(work))[["elapsed"]])"""


def write_tables(options: argparse.Namespace) -> None:
    """The panel has as many rows as there are sites, and HTTP takes its two pollutants one below the other."""
    rng, stations = np.random.default_rng(options.seed), round(options.sites**0.5 / 2)
    Path("sites.csv").write_bytes(harness.simulate(options.binary, "medium", options.sites, options.seed))
    cells = pd.DataFrame(rng.random((options.cells, 2)).round(6), columns=["x", "y"])
    cells.assign(region=(cells["x"] * 50).astype(int), value=0).to_csv("cells.csv", index=False)
    days, station = np.divmod(np.sort(rng.permutation(options.sites * 5 // 4)[: options.sites]), stations)
    (x, y), (value, other) = rng.random((2, stations))[:, station], rng.normal(size=(2, options.sites))
    panel = pd.DataFrame({"x": x, "y": y, "time": days, "station": station, "value": value, "other": other}).round(6)
    panel.to_csv("panel.csv", index=False)
    pd.concat([panel.assign(kind=1), panel.assign(kind=2, value=panel["other"])]).to_csv("both.csv", index=False)


def ask(client: harness.Client, request: dict[str, Any], data: str, point: dict[str, float]) -> None:
    dataset = client.upload(Path("both.csv" if "nugget_by" in request else data).read_bytes())
    request = {"mean": {"intercept": True}} | request
    if "optimize" in request:
        answer = client.call("POST", "/v1/fits", {"dataset": dataset, "optimize": {"mean": request["mean"]}})
        while answer["state"] == "running":
            answer = client.call("GET", f"/v1/fits/{answer['id']}?wait=3")
    else:
        if "predict_at" in request:
            request["predict_at"] = client.upload(Path(request["predict_at"]).read_bytes())
        answer = client.evaluate(client.open_fit(dataset), point, **request)
    assert "error" not in answer, answer
    if file := answer.get("prediction", {}).get("file"):
        client.call("GET", f"/v1/datasets/{file}/content", parse=bytes)


def seconds(feature: Feature, interface: str, cluster: harness.Cluster, environment: dict[str, str]) -> float:
    point, words, start = MATERN | (feature.further or {}), getattr(feature, interface), time.monotonic()
    if interface == "http":
        ask(cluster.client(), words, feature.data, point)
        return time.monotonic() - start
    if interface == "shell":
        flags = [f"--{name}={it}" if name in MATERN else f"--with={name}={it}" for name, it in point.items()]
        flags = [] if words == "fit" else flags + ["--intercept"] * (feature.http is not None)
        command = [environment["CHOLLA_BIN"], *words.split(), feature.data, *flags]
    else:
        program = [sys.executable, "-c", PYTHON] if interface == "python" else ["Rscript", "-e", R]
        command = [*program[:2], program[2].format(words), feature.data, json.dumps(point)]
    environment = environment | {"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
    done = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return time.monotonic() - start if interface == "shell" else float(done.stdout)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=500)
    parser.add_argument("--cells", type=int, default=400, help="new sites")
    parser.add_argument("--features", type=lambda text: text.split(","), default=list(FEATURES))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--binary", type=os.path.abspath, default=harness.BINARY)
    parser.add_argument("--seed", type=int, default=int.from_bytes(os.urandom(3), "big"))
    options, checkout = parser.parse_args(), str(Path(__file__).resolve().parent.parent)
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        write_tables(options)
        environment = client_environment(options.binary, checkout, f"{folder}/r")
        print(f"seconds, seed {options.seed}", *INTERFACES, sep=" | ")
        for name in options.features:
            runs: dict[str, list[str]] = {interface: [] for interface in INTERFACES}
            for interface in INTERFACES * options.repeats:
                if getattr(FEATURES[name], interface) is not None:
                    with harness.local_cluster(options.binary, 1, options.threads) as cluster:
                        runs[interface].append(f"{seconds(FEATURES[name], interface, cluster, environment):.2f}")
            print(name, *(" ".join(took) or "-" for took in runs.values()), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
