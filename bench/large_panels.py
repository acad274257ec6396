"""Two experiments for panels that are too large for the Kalman filter, each against dense algebra.

    python bench/large_panels.py windows --stations 4096 --range 40 --time-range 2
    python bench/large_panels.py gradient --stations 1024

Ranges are in spacings of the stations. journal/decisions/network.md has the design, and what these found.
"""

import argparse
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import scipy.linalg as sl
from numpy.typing import NDArray
from scipy.spatial.distance import cdist

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from reference import correlation

Array = NDArray[np.float64]
Indices = NDArray[np.intp]

BLOCK = 64
VARIANCES = {"variance": 40.0, "static_variance": 9.0, "nugget": 4.0, "effect_variance": 3.0, "drift_variance": 4.0}


def in_tree_order(sites: Array) -> Array:
    if len(sites) <= 4:
        return sites
    along = sites[np.argsort(sites[:, np.ptp(sites, axis=0).argmax()])]
    return np.vstack([in_tree_order(half) for half in np.array_split(along, 2)])


def with_gaps(rng: np.random.Generator, times: int, stations: int, share: float) -> NDArray[np.bool_]:
    """Half are long outages of single sensors, and half are scattered."""
    gaps = np.zeros((times, stations), bool)
    while gaps.mean() < share / 2:
        start = rng.integers(times // 2)
        gaps[start : start + times // 2, rng.integers(stations)] = True
    return gaps | (rng.random(gaps.shape) < share / 2)


@dataclass
class Panel:
    """`A (x) K + N (x) I`."""

    sites: Array
    times: int
    parameters: dict[str, float]

    def factors(self) -> tuple[Array, Array, Array]:
        p, lags = self.parameters, sl.toeplitz(np.arange(self.times, dtype=float))
        r, nu = cdist(self.sites, self.sites) / p["range"], p["smoothness"]
        lasting = p["effect_variance"] + p["drift_variance"] * np.exp(-lags / p["drift_range"])
        return (
            p["variance"] * np.exp(-lags / p["time_range"]) + p["static_variance"],
            np.exp(-r) if nu == 0.5 else correlation(r, nu),
            p["nugget"] * np.eye(self.times) + lasting,
        )


def among_gaps(in_time: tuple[Array, Array], in_space: tuple[Array, Array], times: Indices, rows: Indices) -> Array:
    """The inverse among some cells, from the eigenvalues and vectors in time and in space."""
    used, places = np.unique(rows, return_inverse=True)
    vectors, block = in_space[1][used], np.zeros((len(rows), len(rows)))
    for value, along in zip(in_time[0], in_time[1].T, strict=True):
        inverse = (vectors / (1 + value * in_space[0])) @ vectors.T
        block += np.outer(along[times], along[times]) * inverse[np.ix_(places, places)]
    return block


def far_cells(sites: Array, block: Array, is_far: NDArray[np.bool_], part: Indices, apart: float) -> list[Indices]:
    """The far stations of a `part` of the tree, in cells that are `apart` times as far from the block as wide."""
    far = part[is_far[part]]
    if len(far) == 0:
        return []
    width = np.ptp(sites[far], axis=0).max()
    if len(part) <= 2 or cdist(sites[far], block).min() > apart * width:
        return [far]
    return [cell for half in np.array_split(part, 2) for cell in far_cells(sites, block, is_far, half, apart)]


def windows(panel: Panel, gaps: NDArray[np.bool_], halo: int, widths: list[int], apart: float) -> None:
    """Takes each block's part of the inverse from a window round it, and from the means of far cells."""
    (a, k, n), sites, cells = panel.factors(), panel.sites, gaps.size
    in_time, (stations, times) = sl.eigh(a, n), np.nonzero(gaps.T)
    exact = among_gaps(in_time, sl.eigh(k, driver="evd"), times, stations)
    logdet = 2 * np.log(sl.cholesky(exact).diagonal()).sum()
    for width in widths:
        factor, excess, sizes, seconds = np.zeros_like(exact), 0.0, [], 0.0
        for first in range(0, len(sites), BLOCK):
            block = sites[first : first + BLOCK]
            nearest = np.argsort(cdist(sites, block).min(axis=1), kind="stable")
            window = nearest[:width]
            own = np.flatnonzero(stations // BLOCK == first // BLOCK)
            members = np.r_[np.flatnonzero(np.isin(stations, window[window < first][:halo])), own]
            is_far = ~np.isin(np.arange(len(sites)), window)
            groups = [*window[:, None], *far_cells(sites, block, is_far, np.arange(len(sites)), apart)]
            order, counts = np.concatenate(groups), np.array([len(group) for group in groups])
            starts = counts.cumsum() - counts
            sums = np.add.reduceat(np.add.reduceat(k[order], starts)[:, order], starts, axis=1)
            began = time.process_time()
            in_space = sl.eigh(sums / np.sqrt(np.outer(counts, counts)), driver="evd")
            local = among_gaps(in_time, in_space, times[members], np.argsort(nearest)[stations[members]])
            columns = sl.solve_triangular(sl.cholesky(local), np.eye(len(members))[:, -len(own) :])
            seconds += time.process_time() - began
            factor[np.ix_(members, own)] = columns
            excess += np.sum(columns * (exact[np.ix_(members, members)] @ columns)) - len(own)
            sizes.append(len(groups))
        probes = np.random.default_rng(1).normal(size=(len(exact), 62))
        defect = np.mean(np.sum((factor.T @ (exact @ (factor @ probes)) - probes) ** 2, axis=0))
        error = -2 * np.log(factor.diagonal()).sum() + excess - defect / 2 - logdet
        print(
            f"window {width}, with cells {np.mean(sizes):.0f}; a row: excess {excess / cells:.1e}, "
            f"|G|^2 {defect / cells:.1e}, error {abs(error) / cells:.0e}, {1e6 * seconds / cells:.0f} us",
            flush=True,
        )


def gradient(panel: Panel, gaps: NDArray[np.bool_]) -> None:
    """Takes the gaps' part of the gradient's traces from probes, and shows its error in standard errors."""
    (a, k, n), rng, (stations, times) = panel.factors(), np.random.default_rng(2), np.nonzero(gaps.T)
    (values, q), (spectrum, e) = in_time, in_space = sl.eigh(a, n), sl.eigh(k)
    root, weights = sl.cholesky(among_gaps(in_time, in_space, times, stations)), 1 + np.outer(values, spectrum)

    def precision(y: Array) -> Array:
        return np.asarray(q @ (q.T @ y @ e / weights) @ e.T)

    def of_gaps(numbers: Array) -> Array:
        y = np.zeros(gaps.shape)
        y[times, stations] = numbers
        return precision(y)

    def observed(y: Array) -> Array:
        return precision(y) - of_gaps(sl.cho_solve((root, False), precision(y)[times, stations]))

    steps = [{name: value * (1 + 1e-6)} for name, value in panel.parameters.items()]
    moved = [Panel(panel.sites, panel.times, panel.parameters | step).factors() for step in steps]

    def derivatives(x: Array) -> Array:
        return np.array([(b @ x @ c + m @ x - a @ x @ k - n @ x) / 1e-6 for b, c, m in moved])

    information = np.zeros((len(steps), len(steps)))
    for _ in range(30):
        drawn = np.linalg.inv(q.T) @ (rng.normal(size=gaps.shape) * np.sqrt(weights)) @ e.T
        images = derivatives(observed(drawn))
        information += np.einsum("its,jts->ij", images, np.array([observed(it) for it in images])) / 60
    solved = (of_gaps(sl.solve_triangular(root, rng.choice([-1.0, 1.0], len(root)))) for _ in range(200))
    traces = np.array([np.einsum("its,ts->i", derivatives(x), x) / 2 for x in solved])
    spread = np.linalg.eigvals(np.linalg.solve(information, np.cov(traces.T))).real.max() ** 0.5
    scale = np.linalg.norm(root, axis=0)
    print(f"one probe errs by {spread:.2f} standard errors in the worst direction;", end=" ")
    print(f"the gaps' block, scaled, has a condition number of {np.linalg.cond(root / scale) ** 2:.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("experiment", choices=["windows", "gradient"])
    parser.add_argument("--stations", type=int, default=1024)
    parser.add_argument("--times", type=int, default=24)
    parser.add_argument("--missing", type=float, default=0.1)
    parser.add_argument("--range", type=float, default=40)
    parser.add_argument("--time-range", type=float, default=2)
    parser.add_argument("--smoothness", type=float, default=0.5)
    parser.add_argument("--halo", type=int, default=256)
    parser.add_argument("--windows", type=int, nargs="+", default=[384, 640])
    parser.add_argument("--apart", type=float, default=3)
    options, rng = parser.parse_args(), np.random.default_rng(0)
    shape = {"range": options.range, "smoothness": options.smoothness, "time_range": options.time_range}
    sites = in_tree_order(rng.random((options.stations, 2)) * options.stations**0.5)
    panel = Panel(sites, options.times, VARIANCES | shape | {"drift_range": 30.0})
    gaps = with_gaps(rng, options.times, options.stations, options.missing)
    if options.experiment == "windows":
        windows(panel, gaps, options.halo, options.windows, options.apart)
    else:
        gradient(panel, gaps)


if __name__ == "__main__":
    main()
