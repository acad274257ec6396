"""Draws large datasets and requests, and gives each to a gang with the least memory that admits it. A member is killed.

    python tests/least_memory.py FIRST_SEED COUNT [SITES NODES]

What is accepted must be answered, and no node may pass its `--memory`. `tight_nodes.py` has more models, on less data.
"""

import bisect
import random
import re
import sys
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from cluster import printed

sys.path.append(str(Path(__file__).parent / "bugs/lib"))
from _limits_common import POINT, field, nodes_of, outcome, peaks, retries, upload
from _node_and_children import kibibytes

LAYOUTS = ["square", "towns", "towns alone", "ring", "strip", "island"]
# What each adds to the point, and to the request.
MODELS = {
    "plain": ({}, {}),
    "smooth": ({"smoothness": 1.5}, {}),
    "noisy": ({"nugget": 4}, {}),
    "smooth and noisy": ({"range": 0.5, "smoothness": 2.5, "nugget": 1}, {}),
    "known noise": ({}, {"noise": "noise"}),
    "replicates": ({}, {"replicate": "copy"}),
    "anisotropic": ({"ratio": 0.5, "angle": 30}, {"covariance": "anisotropic"}),
    "sphere": ({"range": 450}, {}),
}
QUERIES = ["loglik", "gradient", "grid", "scattered", "leave_one_out"]
# The nodes that are tried, in MiB.
SIZES = range(256, 4096, 8)


def layout(name, count, rng):
    spread = rng.random((count, 2))
    if name.startswith("towns"):
        centres, sizes = rng.random((40, 2)), rng.pareto(1, 40) + 0.1
        is_rural = rng.random((count, 1)) < (0.1 if name == "towns" else 0)
        urban = centres[rng.choice(40, count, p=sizes / sizes.sum())] + 0.01 * rng.standard_normal((count, 2))
        return np.where(is_rural, spread, urban)
    if name == "ring":
        places = np.sqrt(0.06 + 0.19 * spread[:, 0]) * np.exp(2j * np.pi * spread[:, 1])
        return 0.5 + np.column_stack([places.real, places.imag])
    if name == "island":
        spread[0] = 4, 0.5
    return spread * ([1, 0.05] if name == "strip" else 1)


@dataclass
class Draw:
    seed: int
    layout: str
    model: str
    query: str
    sites: int
    nodes: int
    # The progress at which a member is killed.
    killed_at: float = np.inf

    @classmethod
    def of(cls, seed, sites, nodes):
        pick = random.Random(seed).choice
        return cls(seed, pick(LAYOUTS), pick([*MODELS]), pick(QUERIES), sites, nodes, pick([0.05, 0.2, 0.4, 0.6]))

    def placed(self, sites):
        axes, unit = (["lon", "lat"], 40) if self.model == "sphere" else ("xy", 1)
        columns = dict(zip(axes, unit * sites.T, strict=True))
        return columns | ({"copy": np.arange(len(sites)) % 3} if self.model == "replicates" else {})

    def data(self):
        rng = np.random.default_rng(self.seed)
        sites = layout(self.layout, self.sites, rng)
        noise = np.sqrt((POINT | MODELS[self.model][0])["nugget"]) * rng.standard_normal(self.sites)
        known = {"noise": 0.1 * rng.random(self.sites)} if self.model == "known noise" else {}
        return self.placed(sites) | known | {"value": field(sites, rng) + noise}

    def fields(self):
        if self.query in ("gradient", "leave_one_out"):
            return {self.query: True} | MODELS[self.model][1]
        side = np.linspace(-0.2, 1.2, 30 if self.query == "grid" else 3)
        new = self.placed(np.dstack(np.meshgrid(side, side)).reshape(-1, 2))
        predict = {"predict": {name: column.tolist() for name, column in new.items()}, "map_only": True}
        return (predict if self.query != "loglik" else {}) | MODELS[self.model][1]

    def planned(self):
        """The least memory that a plan accepts for so many sites. A map or a richer model may need more."""
        words = ["plan", "--sites", self.sites, "--nodes", self.nodes, *["--gradient"] * (self.query == "gradient")]
        return SIZES[bisect.bisect(SIZES, False, key=lambda it: printed(*words, f"--memory={it}MiB")["fits_in_memory"])]


def run(draw, cluster, data):
    """The evaluation as it ended, and the fullest node's peak in MiB."""
    fit, of_victim = cluster.new_fit(upload(cluster, data)), 0
    path = f"/v1/fits/{fit}/evaluations/{cluster.submit(fit, POINT | MODELS[draw.model][0], **draw.fields())}"
    while (seen := cluster.request("GET", f"{path}?wait=0.2"))["state"] in ("queued", "running"):
        if not of_victim and seen.get("progress", 0) >= draw.killed_at:
            victim = max(map(cluster.urls.index, seen["gang"]))
            of_victim = kibibytes(cluster.nodes[victim]["pid"], "VmHWM") >> 10
            cluster.kill(victim)
            del cluster.nodes[victim]
    return seen, max(of_victim, *peaks(cluster))


def faults(draw):
    """Prints how a draw fares on the first nodes that accept it, and returns what was wrong."""
    data, mebibytes = draw.data(), draw.planned()
    while True:
        with nodes_of(draw.nodes, mebibytes) as cluster:
            (seen, peak), again = run(draw, cluster, data), retries(cluster)
        if "must be able to lose" not in outcome(seen) and (again or "this evaluation needs" not in outcome(seen)):
            break
        needed, had = map(int, re.findall(r"(\d+) MiB", outcome(seen))[:2])
        mebibytes += max(8, int(1.25 * (needed - had) / draw.nodes))
    found = [outcome(seen)] * (seen["state"] != "saved") + [f"a node had {peak} MiB"] * (peak > mebibytes)
    summary = f"{mebibytes} MiB: {seen['state']}, peak {peak}, retries {again}"
    print(draw, summary, *(f"WRONG: {it}" for it in found), sep="\n  ", flush=True)
    return found


if __name__ == "__main__":
    first, count, sites, nodes = [*map(int, sys.argv[1:]), 400_000, 12][:4]
    sys.exit(sum(bool(faults(Draw.of(seed, sites, nodes))) for seed in range(first, first + count)) > 0)
