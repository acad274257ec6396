#!/usr/bin/env python3
"""Times the reading of a large table in each interface: from the user's file or frame to a dataset on the cluster.

    bench/reading.py --rows 10000000 OLD_PROGRAM:OLD_CHECKOUT target/release/cholla:.

The versions take turns. Each has a node of its own, and nothing is evaluated. It prints a line of JSON for each run,
with the client's peak memory. A run that outlasts `--patience` has no `seconds`.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile

import numpy as np
import pyarrow
import pyarrow.csv
import pyarrow.parquet

# Each table's file, and the covariate of its model.
TABLES = {"plain": ("plain.csv", "1"), "labels": ("labels.csv", "area"), "parquet": ("labels.parquet", "area")}
PYTHON = """import sys, time, cholla, pandas
data = pandas.read_csv(sys.argv[1], engine="pyarrow") if sys.argv[3].endswith("frame") else sys.argv[1]
start = time.monotonic()
model = cholla.Model(data, f"value ~ {sys.argv[2]}")
print(time.monotonic() - start)"""
R = """words <- commandArgs(TRUE); library(cholla)
data <- words[1]
if (endsWith(words[3], "frame")) data <- read.csv(data, colClasses = c(x = "double", y = "double", value = "double"))
cat(system.time(cholla_likelihood(reformulate(words[2], "value"), data))[["elapsed"]])"""
# A small parent of its own, since a child's peak memory begins at its parent's.
WATCH = """import resource, subprocess, sys, time
start = time.monotonic()
code = subprocess.run(["timeout", *sys.argv[1:]]).returncode
print("", time.monotonic() - start, resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)
sys.exit(code)"""
TIMED_OUT = 124
INTERFACES = ["shell", "http", "python", "python-frame", "r", "r-frame"]


def write_table(path: str, rows: int, seed: int) -> None:
    rng = np.random.default_rng(seed)
    plain = {"x": rng.random(rows).round(6), "y": rng.random(rows).round(6), "value": rng.gamma(2, 9, rows).round(2)}
    areas = pyarrow.array(["rural", "traffic", "urban"]).take(rng.integers(3, size=rows))
    table = pyarrow.table(plain if path.endswith("plain.csv") else plain | {"area": areas})
    (pyarrow.csv.write_csv if path.endswith(".csv") else pyarrow.parquet.write_table)(table, path)


def client_environment(program: str, checkout: str, library: str) -> dict[str, str]:
    """Makes Python and R use a checkout's clients. R's is installed into the folder `library`."""
    package = shutil.copytree(f"{checkout}/clients/r", f"{library}/source")
    subprocess.run(["R", "CMD", "INSTALL", "-l", library, package], check=True, capture_output=True)
    own = {"CHOLLA_BIN": program, "PYTHONPATH": f"{checkout}/clients/python/src", "R_LIBS": library}
    return os.environ | own | {"PYTHONDONTWRITEBYTECODE": "1"}


def command(interface: str, path: str, covariate: str, environment: dict[str, str]) -> list[str]:
    if interface == "shell":
        mean = [] if covariate == "1" else ["--covariates", covariate]
        # No node has room for the whole factor, so the evaluation is refused as soon as the data is stored.
        point = ["--variance=1", "--range=1", "--smoothness=1", "--nugget=1", "--precision=double"]
        return [environment["CHOLLA_BIN"], "loglik", path, *mean, *point, "--json"]
    if interface == "http":
        token, url = f"Authorization: Bearer {environment['CHOLLA_TOKEN']}", environment["CHOLLA_SERVER"]
        return ["curl", "-sS", "--fail", "--noproxy", "*", "-H", token, "-X", "POST", "-T", path, f"{url}/v1/datasets"]
    start = [sys.executable, "-c", PYTHON] if interface.startswith("python") else ["Rscript", "-e", R]
    return [*start, path, covariate, interface]


def measure(interface: str, path: str, covariate: str, environment: dict[str, str], patience: str) -> dict[str, float]:
    pipe, embed = subprocess.PIPE, [environment["CHOLLA_BIN"], "embed", "--json", "--threads=4", "--memory=8GiB"]
    with subprocess.Popen(embed, stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL) as node:
        assert node.stdout
        access = json.loads(node.stdout.readline())
        environment = environment | {"CHOLLA_SERVER": access["urls"][0].rstrip("/"), "CHOLLA_TOKEN": access["token"]}
        watched = [sys.executable, "-c", WATCH, patience, *command(interface, path, covariate, environment)]
        done = subprocess.run(watched, env=environment, capture_output=True, text=True)
    if done.returncode == TIMED_OUT:
        return {}
    if done.returncode and not (interface == "shell" and "too_large" in done.stdout):
        sys.exit(done.stdout + done.stderr)
    *_, own, elapsed, kilobytes = done.stdout.split()
    took = float(elapsed if interface in ("shell", "http") else own)
    return {"seconds": round(took, 2), "megabytes": round(int(kilobytes) * 1024e-6)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("versions", nargs="+", metavar="PROGRAM:CHECKOUT")
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--interfaces", type=lambda text: text.split(","), default=INTERFACES)
    parser.add_argument("--tables", type=lambda text: text.split(","), default=list(TABLES))
    parser.add_argument("--patience", default="600", metavar="SECONDS")
    parser.add_argument("--seed", type=int, default=int.from_bytes(os.urandom(3), "big"))
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        for table in options.tables:
            write_table(f"{folder}/{TABLES[table][0]}", options.rows, options.seed)
        environments = {}
        for nth, version in enumerate(options.versions):
            program, checkout = map(os.path.abspath, version.split(":"))
            environments[version] = client_environment(program, checkout, f"{folder}/r{nth}")
        for interface, table in ((one, other) for one in options.interfaces for other in options.tables):
            file, covariate = TABLES[table]
            if table == "parquet" and (interface == "http" or interface.endswith("frame")):
                continue
            for version in options.versions * options.repeats:
                found = measure(interface, f"{folder}/{file}", covariate, environments[version], options.patience)
                print(json.dumps({"interface": interface, "table": table, "version": version, **found}), flush=True)


if __name__ == "__main__":
    main()
