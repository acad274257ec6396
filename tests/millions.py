#!/usr/bin/env python3
"""Writes a dataset of millions of sites on rings, and prints the exact log-likelihood of the model that drew it.

    python tests/millions.py rings.csv --sites 10000000 > rings.json

It splits the matrix by frequency as `exact/fourier.py` does, but in double, for the exponential covariance only, and without keeping the
factors. An entry of a frequency's matrix is analytic in the mean of its two radii, so it is interpolated in that. And it falls as their ratio
to the power of the frequency, so the matrix is banded. Both errors are below rounding.
"""

import argparse
import json
import math

import numpy as np
from exact.fourier import Rings, hartley, in_threads
from numpy.polynomial import chebyshev
from scipy import fft, linalg

# The annulus has these radii. With ten sites on a ring for each ring, sites are about as far apart along the rings as across them.
INNER, OUTER, ASPECT = 0.25, 0.5, 10
# The singularities are at imaginary radii, so each of Chebyshev's nodes gains a factor of 5.8.
NODES = 26
# An entry is left out once it has fallen by this power of e.
FALL = 45


def layout(sites):
    """The radii of the rings, and the sites on each."""
    radii = np.linspace(INNER, OUTER, round(math.sqrt(sites / ASPECT)))
    return radii, 2 * round(sites / len(radii) / 2)


def through_factors(radii, model, spectrum, operation):
    """Takes each frequency's row of a `spectrum` through a banded BLAS `operation` with its factor. Also returns the log-determinant."""
    count = len(spectrum)
    half = count // 2 + 1
    squared_chords = 4 * np.sin(np.pi * np.arange(half) / count) ** 2
    rings, nodes = len(radii), chebyshev.chebpts1(NODES)
    means = (INNER + OUTER + (OUTER - INNER) * nodes[:, None]) / 2
    # Column `a + b` has the weights of the nodes for rings `a` and `b`. The rest pads the band.
    weights = np.zeros((NODES, 3 * rings))
    at_nodes, at_means = (chebyshev.chebvander(it, NODES - 1).T for it in (nodes, np.linspace(-1, 1, 2 * rings - 1)))
    weights[:, : 2 * rings - 1] = linalg.solve(at_nodes, at_means)

    def diagonal(gap):
        apart = np.sqrt(gap**2 + (means**2 - gap**2 / 4) * squared_chords)
        transformed = fft.dct(model["variance"] * np.exp(apart / -model["range"]), type=1)
        return transformed.T[: math.ceil(FALL * OUTER / gap) if gap else half].copy()

    def factor(frequency):
        both = sorted({frequency, -frequency % count})
        by_sum = np.array([it[frequency] for it in diagonals if frequency < len(it)]) @ weights
        band = np.array([row[gap::2][:rings] for gap, row in enumerate(by_sum)])
        band[0] += model["nugget"]
        lower = linalg.cholesky_banded(band, lower=True, check_finite=False)
        result[both] = [operation(len(band) - 1, lower, spectrum[it], lower=True) for it in both]
        return 2 * len(both) * math.fsum(np.log(lower[0]))

    result, diagonals = np.empty_like(spectrum), in_threads(diagonal, radii - INNER)
    return result, math.fsum(in_threads(factor, range(half)))


def log_density(white, logdet):
    return -(white.size * math.log(2 * math.pi) + logdet + math.fsum(np.square(white).sum(axis=1))) / 2


def draw_values(sites, model, seed):
    """Returns values, ring by ring, and their log-likelihood."""
    radii, count = layout(sites)
    white = np.random.default_rng(seed).standard_normal((count, len(radii)))
    spectrum, logdet = through_factors(radii, model, white, linalg.blas.dtbmv)
    return hartley(spectrum).T.ravel(), log_density(white, logdet)


def loglik_of(values, sites, model):
    """Of any values on the rings for so many `sites`."""
    radii, count = layout(sites)
    spectrum = np.ascontiguousarray(hartley(values.reshape(len(radii), count).T))
    return log_density(*through_factors(radii, model, spectrum, linalg.blas.dtbsv))


def draw(sites, model, seed):
    """Returns the rings, values in the order of their sites, and the log-likelihood of those."""
    return Rings.concentric(*layout(sites)), *draw_values(sites, model, seed)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output")
    parser.add_argument("--sites", type=int, default=10_000_000)
    for name, value in {"variance": 1.0, "range": 0.1, "nugget": 0.1}.items():
        parser.add_argument(f"--{name}", type=float, default=value)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    model = {"variance": options.variance, "range": options.range, "smoothness": 0.5, "nugget": options.nugget}
    rings, values, loglik = draw(options.sites, model, options.seed)
    rows = np.random.default_rng(options.seed).permutation(np.column_stack([rings.coordinates, values]))
    with open(options.output, "w") as file:
        file.write("x,y,value\n")
        for part in np.array_split(rows, 1 + len(rows) // 100_000):
            file.writelines(f"{x!r},{y!r},{value!r}\n" for x, y, value in part.tolist())
    print(json.dumps({"sites": len(values), "parameters": model, "loglik": loglik}))


if __name__ == "__main__":
    main()
