"""What each richer model costs beside the plain Matérn, on data that is drawn from it.

    python bench/models.py --binary target/release/cholla --sites 150000 [--gradient] [MODEL ...]

The time is the processor's, for the whole command on one node.
"""

import argparse
import io
import json
import resource
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd

PLAIN = "variance=1,range=0.05,smoothness=0.8,nugget=0.05"
MODELS = {
    "matern": ["--with", PLAIN],
    "noise": ["--with", PLAIN, "--noise", "noise"],
    "replicate": ["--with", PLAIN, "--replicate", "day"],
    "anisotropic": ["--with", f"{PLAIN},ratio=0.3,angle=25", "--covariance", "anisotropic"],
    "nested": ["--with", f"{PLAIN},variance2=1,range2=0.3,smoothness2=1.5", "--covariance", "nested"],
    "spacetime": ["--with", f"{PLAIN},time_range=1", "--covariance", "spacetime"],
}


def run(*command):
    """What it printed, and the seconds that it and its nodes took."""
    before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    output = subprocess.run(list(map(str, command)), capture_output=True, text=True).stdout
    return output, sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("models", nargs="*", default=MODELS)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--sites", type=int, default=150_000)
    parser.add_argument("--replicates", type=int, default=10)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--gradient", action="store_true")
    options = parser.parse_args()
    rng, n = np.random.default_rng(1), options.sites
    table = pd.DataFrame(rng.random((n, 3)), columns=["x", "y", "time"])
    table = table.assign(noise=rng.uniform(0, 0.1, n), day=rng.integers(options.replicates, size=n), value=0)
    with tempfile.TemporaryDirectory() as folder:
        data = Path(folder) / "data.csv"
        for name in options.models:
            table.to_csv(data, index=False)
            drawn, _ = run(options.binary, "simulate", "--like", data, "--seed", 1, *MODELS[name])
            table.assign(value=pd.read_csv(io.StringIO(drawn)).draw1).to_csv(data, index=False)
            how = ["--nodes", 1, "--threads", options.threads, "--json"] + ["--gradient"] * options.gradient
            printed, seconds = run(options.binary, "loglik", data, *MODELS[name], *how)
            answer = json.loads(printed)
            report = answer.get("report") or {}
            found = [report.get(field) for field in ("method", "product", "retries")]
            print(f"{name:12} {seconds:7.1f} s", *found, answer.get("error_bound") or answer["error"], flush=True)


if __name__ == "__main__":
    main()
