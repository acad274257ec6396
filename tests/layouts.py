#!/usr/bin/env python3
"""Searches for an ordinary layout of sites that the multiscale method does not answer. Exits with 1 if it finds one.

    CHOLLA_BIN=target/release/cholla python tests/layouts.py --count 200

Each seed gives a layout, perhaps some remote sites, a plain Matérn model and values from it. An evaluation that falls
back on another method, is refused, or has to be cancelled is a failure. Only a solid may fall back, since the whole
factor is the quicker where it fits. `--seed S --count 1` repeats one, given the same `--sites` and `--space`.
tests/search.py is the search for wrong numbers.
"""

import argparse
import dataclasses
import secrets
import sys
import tempfile
import time
from collections import Counter

import numpy as np
import pandas as pd
from cluster import BINARY, Cluster
from scipy.spatial import KDTree

EARTH_KM = 6371.0
WAVES = 100
# An evaluation is cancelled after this long for each site, which is about a hundred times the usual.
MOST_SECONDS_A_SITE = 0.005
# A solid has so many times as long, and so many times fewer sites at most.
SOLID_SLOWER, SOLID_SMALLER = 8, 5
SPACES = ["surface"] * 15 + ["z", "time"] * 2 + ["solid"]


def between(rng, low, high, size=None):
    return np.exp(rng.uniform(np.log(low), np.log(high), size))


def square(rng, n):
    return rng.random((n, 2))


def grid(rng, n):
    side = int(np.ceil(np.sqrt(n * between(rng, 1, 4))))
    return np.column_stack(np.divmod(np.arange(n), side)) / side


def uneven_choice(rng, count, n):
    weights = np.arange(1, count + 1) ** -rng.uniform(0, 1.2)
    return rng.choice(count, n, p=weights / weights.sum())


def islands(rng, n):
    count = int(between(rng, 2, 60))
    island, radii = uneven_choice(rng, count, n), between(rng, 0.002, 0.1, count)
    offsets = radii[island] * np.sqrt(rng.random(n)) * np.exp(2j * np.pi * rng.random(n))
    return rng.random((count, 2))[island] + np.column_stack([offsets.real, offsets.imag])


def towns(rng, n):
    count, width = int(between(rng, 20, 1000)), between(rng, 3e-4, 1e-2)
    districts = rng.random((count, 1, 2)) + width * rng.standard_normal((count, rng.integers(1, 8), 2))
    districts = districts.reshape(-1, 2)
    offsets = width * between(rng, 0.03, 0.3) * rng.standard_normal((n, 2))
    return districts[uneven_choice(rng, len(districts), n)] + offsets


def along_a_path(rng, n, bends):
    headings = rng.uniform(0, 2 * np.pi) + np.cumsum(bends * rng.standard_normal(400))
    path = np.interp(rng.random(n), np.linspace(0, 1, 400), np.cumsum(np.exp(1j * headings)) / 400)
    return np.column_stack([path.real, path.imag])


def coast(rng, n):
    return 0.5 + along_a_path(rng, n, 0.3) + between(rng, 1e-4, 1e-2) * rng.laplace(size=(n, 2))


def roads(rng, n):
    counts = np.bincount(uneven_choice(rng, int(between(rng, 3, 100)), n))
    points = [rng.random(2) + rng.uniform(0.1, 0.6) * along_a_path(rng, count, 0.03) for count in counts]
    return np.vstack(points) + between(rng, 1e-6, 1e-3) * rng.standard_normal((n, 2))


def far_away(rng, count):
    places = between(rng, 1, 8, count) * np.exp(2j * np.pi * rng.random(count))
    return 0.5 + np.column_stack([places.real, places.imag])


def nothing(rng, points):
    return points[:0]


def stations(rng, points):
    return far_away(rng, int(between(rng, 1, 30)))


def territories(rng, points):
    sizes = between(rng, 3, len(points) / 50, rng.integers(1, 7)).astype(int)
    return np.vstack([far_away(rng, 1) + between(rng, 0.002, 0.1) * rng.random((size, 2)) for size in sizes])


def typos(rng, points):
    """A lost sign, a zero, or a decimal point in the wrong place."""
    some = points[: rng.integers(1, 6)] + 1
    some[np.arange(len(some)), rng.integers(2, size=len(some))] *= rng.choice([-1, 0, 0.1, 10, 1000], len(some))
    return some - 1


def on_the_sphere(rng, points):
    """Longitudes and latitudes, and the same sites in space, in kilometres."""
    lon, lat = np.radians((points - 0.5) * between(rng, 2, 40) + rng.uniform([-180, -60], [180, 60])).T
    x, y, z = np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)
    return {"lon": np.degrees(np.arctan2(y, x)), "lat": np.degrees(np.arcsin(z))}, EARTH_KM * np.column_stack([x, y, z])


def across_a_layer(rng, n, spacing):
    """Heights that span less than the sites' spacing. A few may be in the wrong unit, or a code for a gap."""
    heights = spacing * between(rng, 0.02, 1) * rng.random(n)
    mistyped = rng.integers(n, size=rng.integers(4))
    heights[mistyped] *= rng.choice([1e3, -1e4, 1e6], len(mistyped))
    return heights


def through_a_solid(rng, points, remote):
    """Heights that span about as much as the sites do. The first few sites are `remote`, some in height too."""
    heights = np.ptp(points[remote:], axis=0).min() * between(rng, 0.3, 1) * rng.random(len(points))
    heights[:remote] *= rng.choice([1, 1, -3, 1e3])
    return heights


def spacing_of(points):
    return np.median(KDTree(points).query(points[-1000:], 17)[0][:, -1]) / 2


@dataclasses.dataclass
class Layout:
    name: str
    table: pd.DataFrame
    point: dict
    options: dict = dataclasses.field(default_factory=dict)
    is_solid: bool = False

    @classmethod
    def drawn(cls, seed, sites, remote=None, space="surface"):
        rng = np.random.default_rng(seed)
        is_solid, layer = space == "solid", space if space in ("z", "time") else None
        n = round(between(rng, sites[0], max(sites[0], sites[1] / SOLID_SMALLER**is_solid)))
        main = rng.choice([square, grid, islands, towns, towns, coast, roads])
        remote = remote or rng.choice([stations, territories, typos] + [nothing] * (main not in (square, grid)))
        points = rng.permutation(main(rng, n))
        moved = remote(rng, points)
        points[: len(moved)] = moved
        columns = {"x": points[:, 0], "y": points[:, 1]}
        if rng.random() < 1 / 3 and space == "surface":
            columns, points = on_the_sphere(rng, points)
        if is_solid:
            columns["z"] = through_a_solid(rng, points, len(moved))
            points = np.column_stack([points, columns["z"]])
        spacing = spacing_of(points)
        smoothness, nugget = rng.choice([0.5, 0.8, 1.0, 1.5]), between(rng, 0.01, 0.5)
        scale = spacing * between(rng, 0.5, 100)
        if layer:
            columns[layer] = across_a_layer(rng, n, spacing)
            points = np.column_stack([points, columns[layer]])
        frequencies = rng.standard_normal((WAVES, points.shape[1])) / np.sqrt(rng.chisquare(2 * smoothness, (WAVES, 1)))
        field = sum(np.cos(points @ frequency / scale + rng.uniform(0, 2 * np.pi)) for frequency in frequencies)
        # In these units the log-likelihood is far from zero, where no relative bound could be kept.
        values = 10 * (np.sqrt(2 / WAVES) * field + np.sqrt(nugget) * rng.standard_normal(n))
        name = (
            f"{n} sites, {main.__name__} and {remote.__name__}, {' '.join(columns)}{' (solid)' * is_solid},"
            f" range {scale / spacing:.2g} spacings, smoothness {smoothness}, nugget {nugget:.2g}"
        )
        point = {"variance": 100, "range": scale, "smoothness": smoothness, "nugget": 100 * nugget}
        table = pd.DataFrame(columns | {"value": values})
        if layer == "time":
            return cls(name, table, point | {"time_range": scale}, {"covariance": "spacetime"})
        return cls(name, table, point, is_solid=is_solid)


def outcome(cluster, layout):
    """`answered` or how it failed, and the evaluation. A fallback is not waited for."""
    dataset = cluster.upload(layout.table.to_csv(index=False))
    fit = cluster.new_fit(dataset)
    seq, failure = cluster.submit(fit, layout.point, **layout.options), None
    deadline = time.monotonic() + MOST_SECONDS_A_SITE * len(layout.table) * SOLID_SLOWER**layout.is_solid
    while cluster.request("GET", f"/v1/fits/{fit}/evaluations/{seq}?wait=1")["state"] not in ("saved", "failed"):
        runs = cluster.request("GET", "/v1/runs")["runs"]
        if not layout.is_solid and any(run["fit"] == fit and run["method"] != "multiscale" for run in runs):
            failure = "fell back"
        elif time.monotonic() > deadline:
            failure = failure or "cancelled"
        if failure:
            cluster.request("POST", f"/v1/fits/{fit}/cancel", {})
    evaluation = cluster.result(fit, seq)
    cluster.request("DELETE", f"/v1/fits/{fit}")
    cluster.request("DELETE", f"/v1/datasets/{dataset}")
    if evaluation["state"] != "saved":
        return failure or f"refused as {evaluation['error']['code']}", evaluation
    return "answered" if layout.is_solid or evaluation["report"]["method"] == "multiscale" else "fell back", evaluation


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=secrets.randbits(32), help="that of the first layout")
    parser.add_argument("--count", type=int, default=20)
    parser.add_argument("--sites", type=int, nargs=2, default=[20_000, 400_000], metavar=("FEWEST", "MOST"))
    parser.add_argument("--space", choices=sorted(set(SPACES)), help="`z` and `time` are thin layers; by default any")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--memory", default="4GiB", help="of each node")
    options, outcomes, retried = parser.parse_args(), Counter(), 0
    print(BINARY, flush=True)
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster(options.nodes, folder, threads=options.threads, flags=["--memory", options.memory]) as cluster,
    ):
        for seed in range(options.seed, options.seed + options.count):
            space = options.space or SPACES[seed % len(SPACES)]
            layout, began = Layout.drawn(seed, options.sites, space=space), time.monotonic()
            ended, evaluation = outcome(cluster, layout)
            retries = evaluation.get("report", {}).get("retries") or ""
            outcomes[ended] += 1
            retried += bool(retries)
            print(f"seed {seed}: {ended} in {time.monotonic() - began:.0f} s: {layout.name} {retries}", flush=True)
    print(f"{dict(outcomes)}; {retried} answers took more than one attempt")
    return int(outcomes["answered"] < options.count)


if __name__ == "__main__":
    sys.exit(main())
