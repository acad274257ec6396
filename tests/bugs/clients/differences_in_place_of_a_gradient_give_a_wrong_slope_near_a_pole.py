"""Where a node cannot hold a gradient, differences over fixed steps stand in for it, and very near points follow those.

A step of 1e-5 is far too long for a nugget of 3e-6 in a smooth field, so an optimizer saw a wrong slope, with no sign.
And a step of 0.001 in the shift of tiny values leaves the domain, which got the near point itself refused as bad input.
A right cluster answers both, with slopes within 1%.
"""

import tempfile

import numpy as np
import pandas as pd
from _maps_common import factor
from cluster import Cluster
from verdict import verdict

ROWS, POINT = 2550, {"variance": 1.0, "range": 0.1, "smoothness": 1.5, "nugget": 3e-6}
rng = np.random.default_rng(0)
sites = pd.DataFrame(rng.random((ROWS, 2)), columns=["x", "y"])
field = factor(sites, POINT | {"nugget": 1e-5}) @ rng.standard_normal(ROWS)
tiny = 1e-3 * np.exp(field + 0.2 * rng.standard_normal(ROWS))


def slopes(values, point, name, **options):
    """By the logarithm of one parameter: over a short step, and over a long one between fits of their own."""
    dataset = cluster.upload(sites.assign(value=values).to_csv(index=False))
    refused = cluster.evaluate(cluster.new_fit(dataset), point, gradient=True, **options)
    assert refused["error"]["code"] == "too_large", refused

    def at(fit, step):
        return cluster.evaluate(fit, point | {name: point[name] * np.exp(step)}, **options).get("loglik", np.nan)

    fit = cluster.new_fit(dataset)
    base, near = at(fit, 0), at(fit, 1e-8)
    return (near - base) / 1e-8, (at(cluster.new_fit(dataset), 2e-3) - at(cluster.new_fit(dataset), -2e-3)) / 4e-3


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=2, flags=["--memory", "256MiB"]) as cluster:
    found = {
        "nugget": slopes(field, POINT, "nugget"),
        "shift": slopes(tiny, POINT | {"nugget": 0.04, "shift": 1e-4}, "shift", transform="log"),
    }
seen = "; ".join(f"by the {name}, {short:.3f} for {long:.3f}" for name, (short, long) in found.items())
verdict(not all(abs(short / long - 1) < 0.01 for short, long in found.values()), f"the slope is, {seen}")
