"""Holds many log-likelihoods with known noise over at least twenty orders of magnitude against their exact values.

    python tests/wild_noise.py --cases 2000 --seed 7

The cases are those of `test_accuracy.py`, with that noise added. A refusal is printed if the case is answered without the noise.
"""

import argparse
import secrets
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import cases
import exact
import numpy as np
import pandas as pd
from cluster import Cluster
from test_unequal_noise import WAYS, wild_noise


def compare(cluster, seed, index):
    """How the case ended, and its largest error as a share of the bound."""
    case, rng = cases.make(["varied", "hostile"][index // 20 % 2], seed, index), np.random.default_rng([seed, index, 3])
    n, fields = len(case.values), WAYS[rng.integers(len(WAYS))] | {"nodes": 1 + index % 3}
    noise = case.parameters["variance"] * wild_noise(rng, n, index % 5).clip(max=1e90 / case.parameters["variance"])
    values = case.values + np.sqrt(noise) * rng.standard_normal(n) * (rng.random() < 0.8)
    table = pd.DataFrame(case.coordinates, columns=case.axes).assign(noise=noise, value=values)
    terms, reml = np.ones((n, int(n > 3 and rng.random() < 0.5))), bool(rng.integers(2))
    fields["mean"] = {"reml": reml} if terms.size else None
    fit = cluster.new_fit(cluster.request("POST", "/v1/datasets?missing=none", table.to_csv(index=False).encode())["id"])
    seq = cluster.submit(fit, case.parameters, noise="noise", **fields)
    truth = exact.Solution(*case.sites, values, case.parameters, terms, reml and terms.size > 0, noise=noise)
    answer = cluster.result(fit, seq)
    if answer["state"] != "saved":
        plain = cluster.evaluate(cluster.new_fit(cluster.upload(case.csv())), case.parameters, **fields)
        if plain["state"] == "saved":
            print(f"refused only with the noise: {case}, {fields}: {answer['error']['message']}", flush=True)
        return answer["error"]["code"], 0
    share = max(*truth.shares(answer).values(), answer["error_bound"] / 1e-8)
    if share > 1:
        print(f"WRONG by {share:.3g} of its bound: {case}, {fields}", flush=True)
    return answer["report"]["method"], share


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    parser.add_argument("--cases", type=int, default=100)
    options = parser.parse_args()
    print("seed", options.seed, flush=True)
    with tempfile.TemporaryDirectory() as folder, Cluster(3, folder) as cluster, ThreadPoolExecutor(3) as pool:
        ends, shares = zip(*pool.map(lambda index: compare(cluster, options.seed, index), range(options.cases)))
    print(f"{dict(Counter(ends))}; the largest error is {max(shares):.3g} of its bound")
    return max(shares) > 1 or "internal" in ends


if __name__ == "__main__":
    sys.exit(main())
