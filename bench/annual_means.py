"""Do 95% intervals cover the annual means of stations that the model has not seen?

    python bench/annual_means.py pm10_germany.csv.gz fit.json

The data needs the columns `station` and `value`, and `fit.json` is what `cholla fit --json` printed for it.
"""

import argparse
import json
import os
import subprocess
import tempfile
from pathlib import Path

import pandas as pd

FOLDS = 5


def held_out(data: pd.DataFrame, stations: list[str], fit: str, folder: Path) -> pd.DataFrame:
    """The mean of each of these stations over its own days, and its standard error, from the other stations."""
    is_held = data["station"].isin(stations)
    data[~is_held].to_csv(folder / "rest.csv", index=False)
    data[is_held].to_csv(folder / "held.csv", index=False)
    command = ["predict", f"{folder}/rest.csv", "--fit", fit, "--at", f"{folder}/held.csv", "--regions", "station"]
    printed = subprocess.check_output([os.environ.get("CHOLLA_BIN", "cholla"), *command, "--seed", "1", "--json"])
    return pd.DataFrame(json.loads(printed)["regions"]).set_index("name")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data")
    parser.add_argument("fit")
    options = parser.parse_args()
    data = pd.read_csv(options.data, dtype={"station": str})
    stations = sorted(data["station"].unique())
    with tempfile.TemporaryDirectory() as folder:
        found = pd.concat(held_out(data, stations[fold::FOLDS], options.fit, Path(folder)) for fold in range(FOLDS))
    errors = data.groupby("station")["value"].mean()[found.index] - found["mean"]
    covered = (errors.abs() < 1.96 * found["standard_error"]).sum()
    stated, true = found["standard_error"].median(), (errors**2).mean() ** 0.5
    print(f"{covered} of {len(found)} are covered; the stated error is {stated:.2f}, and the true one {true:.2f}")


if __name__ == "__main__":
    main()
