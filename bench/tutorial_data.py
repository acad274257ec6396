"""Simulates the files of docs/tutorial.md. It needs `cholla` on the PATH, and the libraries of the Python package.

    python bench/tutorial_data.py FOLDER
"""

import argparse
import io
import tempfile
from pathlib import Path

import fusion
import numpy as np
import pandas as pd

SEED = 7
CITIES, CELLS_A_CITY = 50, 30
STATIONS, DAYS, FAULTY_STATION = 20, 372, 3
KM_A_DEGREE = 70, 111


def field(rows: pd.DataFrame, model: str) -> "pd.Series[float]":
    """One draw at those rows."""
    with tempfile.TemporaryDirectory() as scratch:
        rows.assign(value=np.sin(np.arange(len(rows)))).to_csv(like := Path(scratch, "like.csv"), index=False)
        printed, _ = fusion.run("simulate", "--like", like, *model.split(), "--seed", SEED)
    return pd.read_csv(io.StringIO(printed))["draw1"]


def no2(rng: np.random.Generator) -> pd.DataFrame:
    """Cells over cities. The field's standard deviation grows from the south to the north."""
    city = np.repeat(np.arange(CITIES), CELLS_A_CITY)
    km = rng.normal(0, 12, (len(city), 2))
    rows = pd.DataFrame(rng.uniform([2, 48.6], [8.5, 53], (CITIES, 2))[city] + km / KM_A_DEGREE, columns=["lon", "lat"])
    rest = field(rows, "--variance 0.08 --range 30 --smoothness 0.8 --nugget 0.003") * np.exp(0.3 * (rows.lat - 50.8))
    log_pop, log_dist = rng.normal(13, 1, CITIES)[city], np.log(np.hypot(*km.T))
    return rows.assign(value=np.exp(2.5 + 0.1 * log_pop - 0.05 * log_dist + rest), log_pop=log_pop, log_dist=log_dist)


def pm10(rng: np.random.Generator) -> tuple[pd.DataFrame, pd.DataFrame]:
    """Stations' daily means, and the cells of a map. One station reads three times too high for ten days."""
    stations = pd.DataFrame(rng.uniform(0, 300, (STATIONS, 2)), columns=["x", "y"])
    cells = pd.DataFrame([(x, y) for x in range(30, 300, 60) for y in range(30, 300, 60)], columns=["x", "y"])
    for places in stations, cells:
        places["altitude"] = (400 + 300 * np.sin(places.x / 60) * np.cos(places.y / 80)).round()
    rows = stations.assign(station=range(STATIONS)).merge(pd.DataFrame({"day": range(1, DAYS + 1)}), how="cross")
    model = (
        "--covariance network --time day --variance 0.2 --range 300 --smoothness 0.6 --nugget 0.01"
        " --with time_range=2,static_variance=0.03,effect_variance=0.02,drift_variance=0.01,drift_range=20"
    )
    is_faulty = (rows.station == FAULTY_STATION) & rows.day.between(101, 110)
    rows["value"] = np.exp(3.6 - 0.001 * rows.altitude + field(rows, model)) * np.where(is_faulty, 3, 1)
    return rows[rng.random(len(rows)) > 0.05], cells


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    folder, rng = parser.parse_args().folder, np.random.default_rng(SEED)
    folder.mkdir(parents=True, exist_ok=True)
    tables = {"no2": no2(rng)}
    days, tables["cells"] = pm10(rng)
    tables["pm10"], tables["recent"] = days[days.day <= 365], days[days.day > DAYS - 90]
    network = fusion.simulated(SEED, {"cheap": 2_000, "reference": 300, "place": 500}, folder)
    (folder / "like.csv").unlink()
    tables["sensors"] = network[network.kind != "place"].drop(columns="truth")
    tables["places"] = network[network.kind == "place"].drop(columns=["kind", "value"])
    for name, table in tables.items():
        table.round(5).to_csv(folder / f"{name}.csv", index=False)
        print(f"{folder / name}.csv: {len(table):,} rows of {', '.join(table.columns)}")


if __name__ == "__main__":
    main()
