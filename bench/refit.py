#!/usr/bin/env python3
"""Fits what a wide gang adds to the forecast of a multiscale evaluation, and says how far off the rest of it is.

    bench/refit.py cities.csv medium.csv --widths 8 16 32 64 --write

It times a later point of each dataset on modelled gangs (`crates/likelihood/examples/gang.rs`), and holds those times
against `cholla plan`. Build both first. Times from real machines can be given instead, as lines of `SITES NODES
SECONDS` in `--times`.

Only the shape of the forecast chooses a width. So the times may all differ from it by one factor, which is fitted too.
"""

import argparse
import json
import os
import re
import subprocess
from pathlib import Path
from typing import NamedTuple

import numpy as np

ROOT = Path(__file__).parents[1]
SOURCE = ROOT / "crates/multiscale/src/forecast.rs"
NETWORK = 75 << 20


class Time(NamedTuple):
    sites: int
    nodes: int
    seconds: float


def constant(name: str) -> re.Match[str]:
    found = re.search(rf"const {name}: f64 = (.*);", SOURCE.read_text())
    assert found, f"{SOURCE} has no {name}"
    return found


def measure(gang: Path, data: Path, nodes: int) -> Time:
    command = [str(gang), str(data), str(nodes), "0", "0.05", "0.8", "0.1"]
    printed = subprocess.run(
        command, env=os.environ | {"POINTS": "2"}, capture_output=True, text=True, check=True
    ).stdout
    points = re.findall(r"^([\d.]+) s; a node", printed, re.MULTILINE)
    assert len(points) == 2, printed
    return Time(data.read_bytes().count(b"\n") - 1, nodes, float(points[-1]))


def forecast(binary: Path, time: Time) -> float:
    flags = [
        f"--sites={time.sites}",
        f"--nodes={time.nodes}",
        f"--network-rate={NETWORK}",
        "--threads=1",
        "--all",
        "--json",
    ]
    return float(
        json.loads(subprocess.run([str(binary), "plan", *flags], capture_output=True, check=True).stdout)["seconds"]
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", nargs="*", type=Path)
    parser.add_argument("--widths", nargs="+", type=int, default=[8, 16, 32, 64])
    parser.add_argument("--times", type=Path)
    parser.add_argument("--binary", type=Path, default=ROOT / "target/release/cholla")
    parser.add_argument("--gang", type=Path, default=ROOT / "target/release/examples/gang")
    parser.add_argument("--write", action="store_true", help="put the fitted constant in the source")
    options = parser.parse_args()
    lines = options.times.read_text().splitlines() if options.times else []
    times = [Time(int(sites), int(nodes), float(seconds)) for sites, nodes, seconds in map(str.split, lines)]
    times += [measure(options.gang, data, nodes) for data in options.data for nodes in options.widths]
    crowding, uncrowded = constant("CROWDING_BYTES"), float(constant("UNCROWDED")[1])
    if len({time.nodes for time in times}) < 2 or all(time.nodes <= uncrowded for time in times):
        parser.error(f"it needs the times of two widths or more, and one of them over {uncrowded:.0f}")

    seconds = np.array([time.seconds for time in times])
    crowded = float(constant("CROWDED_SITES")[1])
    sites, nodes = np.array([time.sites for time in times]), np.array([time.nodes for time in times])
    for_each_byte = np.maximum(nodes - uncrowded, 0) * np.minimum(crowded / sites, sites / crowded) / NETWORK
    rest = np.array([forecast(options.binary, time) for time in times]) - float(crowding[1]) * for_each_byte
    # Least squares of the relative errors.
    terms = np.column_stack([rest, for_each_byte]) / seconds[:, None]
    factor, scaled = np.linalg.lstsq(terms, np.ones(len(times)))[0]
    fitted = max(scaled / factor, 0)
    for time, expected in zip(times, factor * (rest + fitted * for_each_byte), strict=True):
        print(f"{time.sites} sites on {time.nodes} nodes: {time.seconds:.2f} s, fitted as {expected:.2f}")
    print(
        f"Times are {factor:.2f} of the forecast's, with CROWDING_BYTES {fitted / 1e6:.1f}e6 for {crowding[1]}."
    )
    if options.write:
        SOURCE.write_text(
            crowding.string[: crowding.start(1)] + f"{fitted / 1e6:.1f}e6" + crowding.string[crowding.end(1) :]
        )


if __name__ == "__main__":
    main()
