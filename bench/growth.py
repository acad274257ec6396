"""How a node's memory, sites and traffic grow when the sites and the nodes grow together, for each model on a surface.

    python bench/growth.py --nodes 24 --sites 1000000
    python bench/growth.py --nodes 96 --sites 4000000

It prints a line for each model, with the median node and the fullest. Peaks count from the start, so local nodes are
started afresh for each model. With `--server`, name one model and restart the nodes before the next.
"""

import argparse
import math
import random
import re
import statistics
from typing import Any

import harness

POINT = {"variance": 1.0, "range": 0.1, "smoothness": 0.5, "nugget": 0.1}
# For each model: what its point has besides, and the further fields of its request.
MODELS: dict[str, tuple[dict[str, float], dict[str, Any]]] = {
    "plain": ({}, {}),
    "sphere": ({"range": 2000.0}, {}),
    "covariates": ({}, {"mean": {"covariates": ["x", "y", "extra"]}}),
    "noise": ({}, {"noise": "extra"}),
    "replicates": ({}, {"replicate": "extra"}),
    "stations": ({}, {}),
    "logs": ({}, {"transform": "log"}),
    "anisotropic": ({"ratio": 0.5, "angle": 30.0}, {"covariance": "anisotropic"}),
    "nested": ({"variance2": 0.5, "range2": 0.3, "smoothness2": 1.5}, {"covariance": "nested"}),
}


def table(model: str, sites: int, rng: random.Random) -> list[str]:
    """The lines of a file, whose values are a smooth field and noise."""
    lines = ["lon,lat,extra,value" if model == "sphere" else "x,y,extra,value"]
    for site in range(sites):
        x, y = rng.random(), rng.random()
        field = math.sin(7 * x) + math.cos(5 * y)
        if model == "sphere":
            x, y = 360 * x - 180, math.degrees(math.asin(2 * y - 1))
        for _ in range(2 if model == "stations" else 1):
            value, extra = field + rng.gauss(0, 0.35), site % 4 if model == "replicates" else rng.expovariate(10)
            lines.append(f"{x:.9f},{y:.9f},{extra:.4g},{math.exp(value) if model == 'logs' else value:.6g}")
    return lines


def peak_sites(url: str, token: str) -> float:
    metrics = harness.Client([url], token).call("GET", "/metrics", parse=bytes.decode)
    return float(re.findall(r"^cholla_peak_sites\S* (\S+)", metrics, re.MULTILINE)[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("models", nargs="*", default=list(MODELS), help=", ".join(MODELS))
    parser.add_argument("--sites", type=int, default=1_000_000)
    harness.add_cluster_arguments(parser)
    options = parser.parse_args()
    for model in options.models:
        (header, *rows), (further, fields) = table(model, options.sites, random.Random(options.seed)), MODELS[model]
        parts = ["\n".join([header, *rows[at : at + 100_000], ""]).encode() for at in range(0, len(rows), 100_000)]
        with harness.cluster_from(options) as cluster:
            client = cluster.client()
            upload = "/v1/uploads/" + client.call("POST", "/v1/uploads", {"parts": len(parts)})["id"]
            for nth, part in enumerate(parts, 1):
                cluster.client().call("POST", f"{upload}/parts/{nth}", part)
            fit = client.open_fit(client.call("POST", f"{upload}/finish?missing=none")["id"])
            before = cluster.workers()
            answer = client.evaluate(fit, POINT | further, nodes=len(before), **({"mean": {}} | fields))
            if answer["state"] != "saved":
                raise SystemExit(f"{model}: {answer}")
            nodes, report = cluster.workers(), answer["report"]
            figures = {
                "MB resident": [node["peak_rss_bytes"] / 1e6 for node in nodes.values()],
                "MB sent": [(node["bytes_sent"] - before[it]["bytes_sent"]) / 1e6 for it, node in nodes.items()],
                "thousand sites": [peak_sites(node["url"], cluster.token) / 1e3 for node in nodes.values()],
            }
        spread = "; ".join(f"{name} {statistics.median(each):.0f}, {max(each):.0f}" for name, each in figures.items())
        ran = f"{report['seconds']:.1f} s, {report['attempts']} attempts"
        print(f"{model}: {options.sites} sites on {report['nodes']} nodes, {ran}; {spread}", flush=True)


if __name__ == "__main__":
    main()
