#!/usr/bin/env python3
"""How often each likelihood-ratio test rejects a true hypothesis, and each profile interval misses a true value.

    bench/size.py [CASE...] --datasets 400 --sites 400 > size.jsonl

Each dataset is drawn afresh with NumPy, and fitted by a local cluster. Every fit goes to standard output as a line of
JSON, and a table to standard error. See journal/decisions/hypothesis-tests.md.
"""

import argparse
import json
import sys
import zlib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import pandas as pd

sys.path.insert(0, str(Path(__file__).parents[1] / "clients/python/src"))
import cholla

TRUTH = {"variance": 1.0, "range": 0.1, "smoothness": 0.5, "nugget": 0.05, "ratio": 1.0, "angle": 30.0}
TRUTH |= {"variance2": 0.0, "range2": 0.3, "smoothness2": 1.5, "time_range": 2.0}
EARTH_KM = 6371


@dataclass
class Case:
    """The `tested` and `fixed` parameters are held at their true values, which are TRUTH with these `changes`."""

    covariance: str
    tested: str
    fixed: str = "smoothness"
    changes: dict = field(default_factory=dict)
    layout: str = "plane"
    intervals: str = ""
    reml: bool = False


CASES = {
    "isotropy": Case("anisotropic", "ratio", intervals="ratio"),
    "isotropy-reml": Case("anisotropic", "ratio", fixed="", reml=True),
    "isotropy-lines": Case("anisotropic", "ratio", layout="lines"),
    "isotropy-angle-fixed": Case("anisotropic", "ratio", "smoothness angle"),
    "isotropy-angle-tested": Case("anisotropic", "ratio angle"),
    "isotropy-range-fixed": Case("anisotropic", "ratio", "smoothness range"),
    "isotropy-cube": Case("anisotropic", "ratio", changes={"range": 0.25}, layout="cube"),
    "isotropy-globe": Case("anisotropic", "ratio", changes={"range": 2500.0}, layout="globe"),
    "isotropy-no-nugget": Case("anisotropic", "ratio nugget", changes={"nugget": 0.0}),
    "ratio-0.9": Case("anisotropic", "ratio", changes={"ratio": 0.9}, intervals="ratio angle"),
    "ratio-0.7": Case("anisotropic", "ratio", changes={"ratio": 0.7}, intervals="ratio angle"),
    "ratio-0.4": Case("anisotropic", "ratio", changes={"ratio": 0.4, "angle": 2.0}, intervals="ratio angle"),
    "angle": Case("anisotropic", "angle", changes={"ratio": 0.4}),
    "angle-of-isotropy": Case("anisotropic", "angle"),
    "nugget-0": Case("matern", "nugget", changes={"nugget": 0.0}),
    "nugget-0-smoothness": Case("matern", "nugget smoothness", "", {"nugget": 0.0}),
    "nugget": Case("matern", "nugget", changes={"nugget": 0.2}, intervals="nugget"),
    "smoothness": Case("matern", "smoothness", "", {"nugget": 0.2}),
    "smoothness-no-nugget": Case("matern", "smoothness", "", {"nugget": 0.0}),
    "range": Case("matern", "range", intervals="range"),
    "range-reml": Case("matern", "range", intervals="range", reml=True),
    "range-variance": Case("matern", "range variance"),
    "time-range": Case("spacetime", "time_range", intervals="time_range"),
    "time-range-0": Case("spacetime", "time_range", changes={"time_range": 1e-6}),
    "time-range-infinite": Case("spacetime", "time_range", changes={"time_range": 1e12}),
    "no-field": Case("matern", "variance", "smoothness range", {"variance": 0.0}),
    "no-second-field": Case("nested", "variance2", "smoothness range2 smoothness2"),
    "no-second-field-or-nugget": Case("nested", "variance2 nugget", "smoothness range2 smoothness2", {"nugget": 0.0}),
    "range2": Case("nested", "range2", "smoothness smoothness2", {"range": 0.02, "variance2": 2.0, "range2": 0.1}),
}


def draw(rng, case, truth, n):
    x, y, z = rng.random((3, n))
    table = pd.DataFrame({"x": x, "y": (np.arange(n) % 10) / 10 if case.layout == "lines" else y})
    if case.layout == "cube":
        table["z"] = z
    points = table.to_numpy()
    if case.layout == "globe":
        lon, lat = np.pi * 1.2 * (x - 0.5), np.arcsin(1.6 * y - 0.8)
        table = pd.DataFrame({"lon": np.degrees(lon), "lat": np.degrees(lat)})
        points = EARTH_KM * np.c_[np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)]
    elif case.layout == "plane":
        turned = (points @ [1, 1j]) * np.exp(-1j * np.radians(truth["angle"]))
        points = np.c_[turned.real, turned.imag / truth["ratio"]]
    if case.covariance == "spacetime":
        table["time"] = np.arange(n) % 4
        points = np.c_[points, table.time * truth["range"] / truth["time_range"]]
    distance = np.linalg.norm(points[:, None] - points, axis=2)
    second = distance / truth["range2"]
    sigma = truth["variance"] * np.exp(-distance / truth["range"]) + truth["variance2"] * (1 + second) * np.exp(-second)
    return table.assign(value=np.linalg.cholesky(sigma + truth["nugget"] * np.eye(n)) @ rng.normal(size=n))


def trial(cluster, name, seed, sites):
    case = CASES[name]
    truth = TRUTH | case.changes
    table = draw(np.random.default_rng([zlib.crc32(name.encode()), seed]), case, truth, sites)
    test, fixed = ({name: truth[name] for name in names.split()} for names in (case.tested, case.fixed))
    model = cholla.Model(table, covariance=case.covariance, reml=case.reml, cluster=cluster)
    try:
        fit = model.fit(fixed=fixed, test=test, intervals=case.intervals.split(), progress=False)
    except cholla.InvalidInput as error:
        return {"case": name, "seed": seed, "error": str(error)}
    fit.delete()

    def misses(name, lower, upper):
        turns = (-180, 0, 180) if name == "angle" else (0,)
        return all(truth[name] + turn < lower or truth[name] + turn > upper for turn in turns)

    record = {"case": name, "seed": seed, "estimates": fit.parameters._asdict(), "warnings": fit.warnings}
    record["misses"] = {name: misses(name, lower, upper) for name, lower, upper, _ in fit.intervals.itertuples()}
    return record | {"intervals": fit.intervals.to_numpy().tolist()} | (vars(fit.test) if fit.test else {})


def summary(name, records):
    p = np.array([record["p_value"] for record in records if "p_value" in record])
    shares = "  ".join(f"{np.mean(p < level) if len(p) else np.nan:5.1%}" for level in (0.01, 0.05, 0.2))
    bounds = sum(record.get("conservative", False) for record in records)
    misses = pd.DataFrame([record.get("misses", {}) for record in records]).mean()
    missed = ", ".join(f"{name} {share:.1%}" for name, share in misses.items())
    return f"{name:26} {len(p):5}  {shares}  {bounds:6}  {missed}"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", default=list(CASES), metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--datasets", type=int, default=400)
    parser.add_argument("--sites", type=int, default=400)
    parser.add_argument("--nodes", type=int, default=4)
    options = parser.parse_args()
    print(f"{'case':26} tests     1%     5%    20%  bounds  missed by 95% intervals", file=sys.stderr)
    with cholla.Cluster.local(nodes=options.nodes, threads=1) as cluster, ThreadPoolExecutor(2 * options.nodes) as pool:
        for name in options.cases:
            seeds = range(options.datasets)
            records = list(pool.map(lambda seed, name=name: trial(cluster, name, seed, options.sites), seeds))
            print("\n".join(map(json.dumps, records)), flush=True)
            print(summary(name, records), file=sys.stderr)


if __name__ == "__main__":
    main()
