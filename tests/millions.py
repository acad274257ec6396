#!/usr/bin/env python3
"""Writes a dataset of millions of sites on rings, and prints the exact log-likelihood of the model that drew it.

    python tests/millions.py rings.csv --sites 10000000 > rings.json

It splits the matrix by frequency as `exact/fourier.py` does, but in double, for the exponential covariance only, and without keeping the
factors. Ten million sites take about five core-minutes and 20 GB; `--passes` divides the memory and repeats the transforms.
"""

import argparse
import json
import math

import numpy as np
from exact.fourier import Rings, hartley, in_threads
from scipy import fft, linalg

# The annulus has these radii. With ten sites on a ring for each ring, sites are about as far apart along the rings as across them.
INNER, OUTER, ASPECT = 0.25, 0.5, 10


def draw(sites, model, seed, passes=1):
    """Returns the rings, values in the order of their sites, and the log-likelihood of those."""
    radii = np.linspace(INNER, OUTER, round(math.sqrt(sites / ASPECT)))
    count = 2 * round(sites / len(radii) / 2)
    half = count // 2 + 1
    squared_chords = 4 * np.sin(np.pi * np.arange(half) / count) ** 2
    white = np.random.default_rng(seed).standard_normal((count, len(radii)))
    spectrum, triangle, logdets = np.empty_like(white), np.tril_indices(len(radii)), []
    for frequencies in np.array_split(np.arange(half), passes):
        packed = np.empty((len(frequencies), len(triangle[0])))

        def fill(a, frequencies=frequencies, packed=packed):
            others = radii[: a + 1, None]
            apart = np.sqrt((radii[a] - others) ** 2 + radii[a] * others * squared_chords)
            transformed = fft.dct(model["variance"] * np.exp(apart / -model["range"]), type=1)
            packed[:, a * (a + 1) // 2 :][:, : a + 1] = transformed[:, frequencies].T

        def factor(nth, frequencies=frequencies, packed=packed):
            matrix = np.zeros((len(radii), len(radii)))
            matrix[triangle] = packed[nth]
            lower = linalg.cholesky(matrix + model["nugget"] * np.eye(len(radii)), lower=True, check_finite=False)
            both = sorted({frequencies[nth], -frequencies[nth] % count})
            spectrum[both] = white[both] @ lower.T
            return 2 * len(both) * math.fsum(np.log(lower.diagonal()))

        in_threads(fill, range(len(radii)))
        logdets += in_threads(factor, range(len(frequencies)))
        del packed, fill, factor
    loglik = -(white.size * math.log(2 * math.pi) + math.fsum(logdets) + math.fsum(white.ravel() ** 2)) / 2
    return Rings.concentric(radii, count), hartley(spectrum).T.ravel(), loglik


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output")
    parser.add_argument("--sites", type=int, default=10_000_000)
    for name, value in {"variance": 1.0, "range": 0.1, "nugget": 0.1}.items():
        parser.add_argument(f"--{name}", type=float, default=value)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--passes", type=int, default=1)
    options = parser.parse_args()
    model = {"variance": options.variance, "range": options.range, "smoothness": 0.5, "nugget": options.nugget}
    rings, values, loglik = draw(options.sites, model, options.seed, options.passes)
    rows = np.random.default_rng(options.seed).permutation(np.column_stack([rings.coordinates, values]))
    with open(options.output, "w") as file:
        file.write("x,y,value\n")
        for part in np.array_split(rows, 1 + len(rows) // 100_000):
            file.writelines(f"{x!r},{y!r},{value!r}\n" for x, y, value in part.tolist())
    print(json.dumps({"sites": len(values), "parameters": model, "loglik": loglik}))


if __name__ == "__main__":
    main()
