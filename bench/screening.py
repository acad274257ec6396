"""Plants faults in daily means from stations, and counts those that `cholla validate --screen` finds.

    python bench/screening.py pm10_germany.csv.gz fit.json

The data needs the columns `station`, `day` and `value`, and `fit.json` is what `cholla fit --json` printed for it.
"""

import argparse
import os
import subprocess
import tempfile

import numpy as np
import pandas as pd


def validated(data: pd.DataFrame, *flags: str) -> pd.DataFrame:
    with tempfile.TemporaryDirectory() as folder:
        data.to_csv(f"{folder}/data.csv", index=False)
        command = ["validate", f"{folder}/data.csv", *flags, "--out", f"{folder}/rows.csv"]
        subprocess.check_output([os.environ.get("CHOLLA_BIN", "cholla"), *command])
        return pd.read_csv(f"{folder}/rows.csv")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data")
    parser.add_argument("fit")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    data, rng = pd.read_csv(options.data), np.random.default_rng(options.seed)
    stations = rng.choice(data["station"].unique(), 12, replace=False)
    since = data["day"] - data["station"].map({station: rng.integers(1, 335) for station in stations})
    spikes = pd.Series(rng.random(len(data))) < 0.02
    faults = {"none": data["day"] < 0, "spikes": spikes, "months": since.between(0, 29)}
    for name, is_faulty in faults.items():
        spoilt = data.assign(value=data["value"].mask(is_faulty, 3 * data["value"] + 50 * (name == "spikes")))
        at_once = validated(spoilt, "--fit", options.fit)["z"].abs() > 4
        screened = validated(spoilt, "--fit", options.fit, "--screen")["flagged"] > 0
        for way, found in ("beyond 4 at once", at_once), ("screened", screened):
            caught, others = (found & is_faulty).sum(), (found & ~is_faulty).sum()
            print(f"{name}, {way}: {caught} of {is_faulty.sum()} rows, and {others} others")


if __name__ == "__main__":
    main()
