"""Simulates cheap sensors with a regional bias beside a few references, fits them together, and scores the map.

    python bench/fusion.py --seed 7 --knots 100

The country is 800 km wide. The truth is 10, plus a varying multiple of a model's raster, plus a field. A cheap sensor
adds 2, a regional bias of sd 2, and noise of sd 3. A reference adds noise of sd 0.5. Seconds are of all processes.
"""

import argparse
import io
import os
import resource
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd

CHOLLA = os.environ.get("CHOLLA_BIN", "cholla")
TOWNS = 150


def run(*arguments: object) -> tuple[str, float]:
    """What a command prints, and its core-seconds."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    printed = subprocess.check_output([CHOLLA, *map(str, arguments)], text=True, stderr=subprocess.DEVNULL)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return printed, after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def simulated(seed: int, counts: dict[str, int], folder: Path) -> pd.DataFrame:
    """So many rows of each kind. Three in four are in towns."""
    rng, count = np.random.default_rng(seed), sum(counts.values())
    towns, sizes = rng.uniform(30, 770, (TOWNS, 2)), rng.pareto(1.3, TOWNS) + 1
    town = rng.choice(TOWNS, count, p=sizes / sizes.sum())
    sites = towns[town] + rng.normal(size=(count, 2)) * 3 * sizes[town, None] ** 0.4
    is_rural = rng.random(count) < 0.25
    sites[is_rural] = rng.uniform(0, 800, (is_rural.sum(), 2))
    rows = pd.DataFrame(sites.round(4), columns=["x", "y"]).assign(kind=np.repeat([*counts], [*counts.values()]))
    rows.assign(value=rng.normal(size=count)).to_csv(folder / "like.csv", index=False)

    def field(deviation: float, reach: float, smoothness: float, nth: int) -> "pd.Series[float]":
        model = f"--variance {deviation**2} --range {reach} --smoothness {smoothness} --nugget 1e-8".split()
        printed, _ = run("simulate", "--like", folder / "like.csv", *model, "--seed", 10 * seed + nth)
        return pd.read_csv(io.StringIO(printed))["draw1"]

    widths = zip(towns, 4 * sizes**0.4, strict=True)
    plumes = sum(width * np.exp(-np.hypot(rows.x - x, rows.y - y) / width) for (x, y), width in widths)
    rows["raster"] = (8 + plumes + field(2, 20, 1, 1)) * np.exp(0.15 * rng.normal(size=count)) - 12
    rows["cheap"] = 1 * (rows.kind == "cheap")
    rows["truth"] = 10 + (0.8 + field(0.25, 60, 1.5, 3)) * rows.raster + field(2, 15, 0.5, 2)
    errors = rows.cheap * (2 + field(2, 60, 1.5, 4)) + np.where(rows.cheap, 3, 0.5) * rng.normal(size=count)
    return rows.assign(value=rows.truth + errors)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sensors", type=int, default=100_000)
    parser.add_argument("--knots", type=float, default=100)
    parser.add_argument("--keep", type=Path, help="a folder for sensors.csv and places.csv; nothing is fitted then")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder, counts = options.keep or Path(scratch), {"cheap": options.sensors, "reference": 600, "place": 10_000}
        rows = simulated(options.seed, counts, Path(scratch))
        sensors, places, fit, out = (folder / it for it in ("sensors.csv", "places.csv", "fit.json", "map.csv"))
        rows[rows.kind != "place"].drop(columns="truth").to_csv(sensors, index=False)
        rows[rows.kind == "place"].drop(columns=["kind", "value"]).to_csv(places, index=False)
        if options.keep:
            return
        model = ["--nugget-by", "kind", "--slopes", "cheap,raster", "--knots", options.knots]
        printed, of_fit = run("fit", sensors, *model, "--json")
        fit.write_text(printed)
        _, of_map = run("predict", sensors, "--fit", fit, "--at", places, "--out", out)
        found = pd.read_csv(out)
        errors = pd.read_csv(places)["truth"] - found["mean"]
    coverage = np.mean(errors**2 < 1.96**2 * found["variance"])
    print(f"RMSE {np.mean(errors**2) ** 0.5:.3f}, coverage {coverage:.1%}; core-seconds {of_fit:.0f} and {of_map:.0f}")


if __name__ == "__main__":
    main()
