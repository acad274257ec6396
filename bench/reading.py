#!/usr/bin/env python3
"""Times the reading of a large table in each interface: from the user's file or frame to a dataset on the cluster.

    bench/reading.py --rows 10000000 OLD_PROGRAM:OLD_CHECKOUT target/release/cholla:.

The versions take turns. Each has a node of its own, and nothing is evaluated. It prints a line of JSON for each run.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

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
INTERFACES = ["shell", "http", "python", "python-frame", "r", "r-frame"]


def write_tables(folder: Path, rows: int) -> None:
    rng = np.random.default_rng(1)
    plain = {"x": rng.random(rows).round(6), "y": rng.random(rows).round(6), "value": rng.gamma(2, 9, rows).round(2)}
    areas = pyarrow.array(["rural", "traffic", "urban"]).take(rng.integers(3, size=rows))
    labels = pyarrow.table(plain | {"area": areas})
    pyarrow.csv.write_csv(pyarrow.table(plain), folder / "plain.csv")
    pyarrow.csv.write_csv(labels, folder / "labels.csv")
    pyarrow.parquet.write_table(labels, folder / "labels.parquet")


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


def seconds(interface: str, path: str, covariate: str, environment: dict[str, str]) -> float:
    pipe, embed = subprocess.PIPE, [environment["CHOLLA_BIN"], "embed", "--json", "--threads=4", "--memory=8GiB"]
    with subprocess.Popen(embed, stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL) as node:
        assert node.stdout
        access = json.loads(node.stdout.readline())
        environment = environment | {"CHOLLA_SERVER": access["urls"][0].rstrip("/"), "CHOLLA_TOKEN": access["token"]}
        start, words = time.monotonic(), command(interface, path, covariate, environment)
        done = subprocess.run(words, env=environment, capture_output=True, text=True)
        elapsed = time.monotonic() - start
    if done.returncode and not (interface == "shell" and "too_large" in done.stdout):
        sys.exit(done.stdout + done.stderr)
    return elapsed if interface in ("shell", "http") else float(done.stdout)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("versions", nargs="+", metavar="PROGRAM:CHECKOUT")
    parser.add_argument("--rows", type=int, default=10_000_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--interfaces", type=lambda text: text.split(","), default=INTERFACES)
    parser.add_argument("--tables", type=lambda text: text.split(","), default=list(TABLES))
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        write_tables(Path(folder), options.rows)
        environments = {}
        for nth, version in enumerate(options.versions):
            (program, checkout), library = map(os.path.abspath, version.split(":")), f"{folder}/r{nth}"
            package = shutil.copytree(f"{checkout}/clients/r", f"{library}/source")
            subprocess.run(["R", "CMD", "INSTALL", "-l", library, package], check=True, capture_output=True)
            own = {"CHOLLA_BIN": program, "PYTHONPATH": f"{checkout}/clients/python/src", "R_LIBS": library}
            environments[version] = os.environ | own | {"PYTHONDONTWRITEBYTECODE": "1"}
        for interface, table in ((one, other) for one in options.interfaces for other in options.tables):
            file, covariate = TABLES[table]
            if table == "parquet" and (interface == "http" or interface.endswith("frame")):
                continue
            for version in options.versions * options.repeats:
                took = round(seconds(interface, f"{folder}/{file}", covariate, environments[version]), 3)
                run = {"interface": interface, "table": table, "version": version, "seconds": took}
                print(json.dumps(run), flush=True)


if __name__ == "__main__":
    main()
