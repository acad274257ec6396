#!/usr/bin/env python3
"""Holds a benchmark's last answers on the rings against exact ones. Exits with 1 if one is over its bound.

    bench/exact_rings.py FIGURES.json --count 2

It needs NumPy and SciPy. An answer on 800,000 sites takes some minutes of processor time, and 3 GB.
"""

import argparse
import gzip
import json
import sys
from pathlib import Path

import datasets
import harness
import numpy as np

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))
from exact.fourier import Factor, Rings, RingSolution


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("figures", type=Path)
    parser.add_argument("--count", type=int, default=2, help="how many answers")
    parser.add_argument("--binary", default=harness.BINARY)
    datasets.add_arguments(parser)
    options, is_wrong = parser.parse_args(), False
    answers = [it for it in json.loads(options.figures.read_text())["answers"] if it["data"]["case"] == "rings"]
    if not answers:
        sys.exit("these figures have no answer on the rings")
    for answer in answers[-options.count :]:
        data = datasets.Data(**answer["data"])
        with gzip.open(data.path(options), "rt") as file:
            values = np.loadtxt(file, delimiter=",", skiprows=1, usecols=2)
        radii, count = datasets.rings(data.sites)
        exact = RingSolution(Factor(Rings.concentric(np.array(radii), count), answer["parameters"]), values)
        error = exact.error(answer)
        is_wrong |= not error <= answer["error_bound"] + exact.own_error
        print(f"{answer['parameters']}: off by {error:.1e}, under a bound of {answer['error_bound']:.1e}")
    return int(is_wrong)


if __name__ == "__main__":
    sys.exit(main())
