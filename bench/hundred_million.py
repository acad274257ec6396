#!/usr/bin/env python3
"""Up to a hundred million sites on rings, against exact answers: a first point, later ones, a fit and a map.

    bench/hundred_million.py rings draw --sites 99990000                   writes rings.npz and rings.json; needs SciPy
    bench/hundred_million.py rings upload first later --server URL,URL     needs NumPy
    bench/hundred_million.py rings fit map --server URL,URL

The values are rounded to thousandths, so that a hundred million take 200 MB. The exact answers are for the rounded
values. The ids of the dataset and the fit are noted in rings.json, so each step may be run by itself: `later` while a
zone is destroyed, say. A map is held against dense kriging from each target's nearest sites. Exits with 1 if an answer
is wrong or refused.
"""

import argparse
import gzip
import json
import math
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import harness
import numpy as np

TRUTH = {"variance": 1.0, "range": 0.1, "smoothness": 0.5, "nugget": 0.1}
POINTS = [TRUTH, TRUTH | {"range": 0.101, "nugget": 0.0995}, TRUTH | {"range": 0.099, "nugget": 0.1003}]
ROWS_IN_A_PART = 250_000
# The cells along a map's side; how many cells are checked; and from up to how many rings and places away.
SIDE, CHECKED, WINDOW = 1000, 12, 25
MIDDLES = (np.arange(SIDE) + 0.5) / SIDE
Json = dict[str, Any]


def draw(stem: Path, sites: int, seed: int) -> None:
    sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))
    import millions

    thousandths = np.rint(1000 * millions.draw_values(sites, TRUTH, seed)[0]).astype(np.int16)
    np.savez(stem.with_suffix(".npz"), radii=millions.layout(sites)[0], thousandths=thousandths)
    exact = [millions.loglik_of(thousandths / 1000, sites, point) for point in POINTS]
    harness.write_json(stem.with_suffix(".json"), {"exact": exact})


class Steps:
    """Each public method is a step, and returns whether its answer is right."""

    def __init__(self, cluster: harness.Cluster, stem: Path, traces: Path | None) -> None:
        self.cluster, self.client, self.traces = cluster, cluster.client(), traces
        self.notes: Json = json.loads(stem.with_suffix(".json").read_text())
        drawn = np.load(stem.with_suffix(".npz"))
        self.radii, self.thousandths = drawn["radii"], drawn["thousandths"]
        self.count = len(self.thousandths) // len(self.radii)
        angles = 8 * np.arctan(np.longdouble(1)) * np.arange(self.count) / self.count
        self.directions = np.column_stack([np.cos(angles), np.sin(angles)])

    def upload(self) -> bool:
        order = np.random.default_rng(1).permutation(len(self.thousandths))
        parts = np.array_split(order, math.ceil(len(order) / ROWS_IN_A_PART))
        self.client.call("POST", "/v1/quotas", {"storage": 50 << 30})
        upload = "/v1/uploads/" + self.client.call("POST", "/v1/uploads", {"parts": len(parts)})["id"]

        def send(nth: int) -> None:
            body = b"x,y,value\n" + self._rows(parts[nth]).tobytes()
            self.cluster.client().call("POST", f"{upload}/parts/{nth + 1}?doubles=3", body)

        with ThreadPoolExecutor(48) as pool:
            list(pool.map(send, range(len(parts))))
        self.notes["dataset"] = self.client.call("POST", f"{upload}/finish?missing=none")["id"]
        return True

    def first(self) -> bool:
        self.notes["fit"], self.notes["asked"] = self.client.open_fit(self.notes["dataset"]), 0
        return self.later()

    def later(self) -> bool:
        nth = self.notes["asked"] % len(POINTS)
        self.notes["asked"] += 1
        answer = self._evaluate(self.notes["fit"], POINTS[nth])
        error = abs(answer["loglik"] / self.notes["exact"][nth] - 1)
        print(f"  loglik {answer['loglik']!r}, off by {error:.1e}, bound {answer['error_bound']:.1e}")
        return bool(error <= answer["error_bound"] <= harness.TOLERANCE)

    def fit(self) -> bool:
        request = {"dataset": self.notes["dataset"], "optimize": {"standard_errors": True}}
        path = "/v1/fits/" + self.client.call("POST", "/v1/fits", request)["id"]
        fit = self._await(path)
        for evaluation in self.client.call("GET", f"{path}/evaluations")["evaluations"]:
            print("  evaluation", json.dumps(evaluation))
        print("  fit", json.dumps(fit))
        # Twice the gain over the truth has a chi-squared distribution with four degrees of freedom.
        return bool(fit.get("converged") and 0 <= 2 * (fit["loglik"] - self.notes["exact"][0]) < 24)

    def map(self) -> bool:
        """Its cells are in a polar grid over the rings."""
        return self._map(np.outer(self.radii[0] + np.ptp(self.radii) * MIDDLES, np.exp(2j * np.pi * MIDDLES)).ravel())

    def square(self) -> bool:
        """A map of the square round the rings, two fifths of which is far from the data."""
        side = self.radii[-1] * (2 * MIDDLES - 1)
        return self._map(np.add.outer(side, 1j * side).ravel())

    def _map(self, places: np.ndarray) -> bool:
        targets = np.column_stack([places.real, places.imag, np.zeros(len(places))])
        at = self.client.call("POST", "/v1/datasets?doubles=3&missing=none", b"x,y,value\n" + targets.tobytes())["id"]
        answer = self._evaluate(self.client.open_fit(self.notes["dataset"]), TRUTH, predict_at=at, map_only=True)
        text = self.client.call("GET", f"/v1/datasets/{answer['prediction']['file']}/content", parse=bytes.decode)
        found = np.loadtxt(text.splitlines()[1:], delimiter=",")
        among_data = np.flatnonzero((self.radii[0] <= abs(places)) & (abs(places) <= self.radii[-1]))
        cells = [*among_data[[0, -1]], *np.random.default_rng(1).choice(among_data, CHECKED - 2)]
        means, variances = np.array([self._krige(places[cell]) for cell in cells]).T
        shift, ratios = np.abs((found[cells, 0] - means) / np.sqrt(variances)).max(), found[cells, 1] / variances
        print(" ", answer["prediction"])
        print(f"  means within {shift:.1e} standard errors; variances {min(ratios):.5f} to {max(ratios):.5f}")
        return bool(len(found) == len(places) and shift < 0.01 and np.abs(ratios - 1).max() < 0.011)

    def _rows(self, sites: np.ndarray) -> np.ndarray:
        coordinates = self.radii[sites // self.count, None] * self.directions[sites % self.count]
        return np.column_stack([coordinates.astype(float), self.thousandths[sites] / 1000])

    def _krige(self, place: complex) -> tuple[float, float]:
        ring = int(np.searchsorted(self.radii, abs(place)))
        along = round(np.angle(place) / (2 * np.pi) * self.count)
        # At a rim the weights reach much further.
        window = WINDOW if WINDOW <= ring <= len(self.radii) - WINDOW else 2 * WINDOW
        rings = np.arange(max(ring - window, 0), min(ring + window, len(self.radii)))
        places = np.arange(along - window, along + window) % self.count
        rows = self._rows((self.count * rings[:, None] + places).ravel())
        sites = rows[:, 0] + 1j * rows[:, 1]
        distances = np.abs(sites - sites[:, None]), np.abs(sites - place)
        among, across = (TRUTH["variance"] * np.exp(-it / TRUTH["range"]) for it in distances)
        weights = np.linalg.solve(among + TRUTH["nugget"] * np.eye(len(sites)), across)
        return weights @ rows[:, 2], TRUTH["variance"] - weights @ across

    def _await(self, path: str) -> Json:
        began = shown = time.time()
        while (found := self.client.call("GET", f"{path}?wait=3"))["state"] in ("queued", "running"):
            if time.time() > shown + 10:
                shown = time.time()
                print(f"  {shown - began:.0f} s:", self._standing(path, found), flush=True)
        print(f"  {found['state']} after {time.time() - began:.1f} s")
        return dict(found)

    def _standing(self, path: str, found: Json) -> str:
        """A fit has no progress of its own, so it shows that of its oldest unfinished evaluation."""
        if found.get("ended", 0) < found.get("evaluations", 0):
            found = self.client.call("GET", f"{path}/evaluations/{found['ended']}")
        shown = {it: found[it] for it in ("seq", "state", "progress", "waiting_for", "notice") if it in found}
        return json.dumps(shown | {"members": len(found.get("gang", []))})

    def _evaluate(self, fit: str, point: Json, **options: Any) -> Json:
        path = f"/v1/fits/{fit}/evaluations/{self.client.submit(fit, point, trace=bool(self.traces), **options)}"
        answer = self._await(path)
        if answer["state"] != "saved":
            raise harness.Refused(json.dumps(answer))
        print("  report", json.dumps(answer["report"]))
        if self.traces:
            self.traces.mkdir(parents=True, exist_ok=True)
            trace = self.client.call("GET", f"{path}/trace", parse=bytes)
            (self.traces / f"{fit}-{answer['seq']}.json.gz").write_bytes(gzip.compress(trace, 1))
        return answer


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("stem", type=Path)
    parser.add_argument("steps", nargs="+", choices=["draw", "upload", "first", "later", "fit", "map", "square"])
    parser.add_argument("--sites", type=int, default=99_990_000)
    parser.add_argument("--traces", type=Path, metavar="FOLDER", help="trace the evaluations, for bench/phases.py")
    harness.add_cluster_arguments(parser)
    options, are_right = parser.parse_args(), True
    if options.steps[0] == "draw":
        draw(options.stem, options.sites, options.seed)
    if not (names := [name for name in options.steps if name != "draw"]):
        return 0
    with harness.cluster_from(options) as cluster:
        steps = Steps(cluster, options.stem, options.traces)
        for name in names:
            print(f"{name} begins at {(began := time.time()):.1f}", flush=True)
            try:
                is_right = getattr(steps, name)()
            except harness.Refused as refusal:
                is_right = False
                print("  refused:", refusal)
            print(f"{name} is {'right' if is_right else 'WRONG'}, after {time.time() - began:.1f} s")
            harness.write_json(options.stem.with_suffix(".json"), steps.notes)
            are_right &= is_right
            peaks = sorted(node["peak_rss_bytes"] >> 20 for node in cluster.workers().values())
            median, high = peaks[len(peaks) // 2], peaks[len(peaks) * 9 // 10]
            print(f"peak MiB of {len(peaks)} nodes: median {median}, 90% {high}, most {peaks[-3:]}", flush=True)
    return int(not are_right)


if __name__ == "__main__":
    sys.exit(main())
