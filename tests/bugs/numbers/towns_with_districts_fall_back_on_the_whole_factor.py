"""Sensors in the districts of far-apart towns fail the multiscale method's check, so an evaluation is `too_large`.

100,000 sites lie in 300 towns of five districts each. With the towns in a square of 100 km, one node of 4 GiB answers
in a few seconds. In a square of 1,000 km the factor's defect is about a hundred times its budget, and the evaluation
gives way to the whole factor, which does not fit. That breaks N67 and N68.

A right program answers both by the multiscale method, at the first attempt.
"""

import numpy as np
import pandas as pd
from _numerics_common import evaluate, one_node, outcome
from verdict import verdict

SITES, TOWNS, DISTRICTS, WAVES = 100_000, 300, 5, 100
POINT = {"variance": 1, "range": 0.05, "smoothness": 1.5, "nugget": 0.1}


def table(seed, side):
    rng = np.random.default_rng(seed)
    districts = (side * rng.random((TOWNS, 1, 2)) + rng.standard_normal((TOWNS, DISTRICTS, 2))).reshape(-1, 2)
    points = districts[rng.integers(len(districts), size=SITES)] + 0.06 * rng.standard_normal((SITES, 2))
    frequencies = rng.standard_normal((WAVES, 2)) / np.sqrt(rng.chisquare(2 * POINT["smoothness"], (WAVES, 1)))
    field = np.cos(points @ frequencies.T / POINT["range"] + rng.uniform(0, 2 * np.pi, WAVES)).sum(axis=1)
    values = np.sqrt(2 / WAVES) * field + np.sqrt(POINT["nugget"]) * rng.standard_normal(SITES)
    return pd.DataFrame({"x": points[:, 0], "y": points[:, 1], "value": values})


def is_by_multiscale(evaluation):
    report = evaluation.get("report", {})
    return report.get("method") == "multiscale" and not report["retries"]


with one_node("4GiB") as cluster:
    near = [evaluate(cluster, table(seed, 100), POINT) for seed in (0, 1)]
    assert all(map(is_by_multiscale, near)), near
    far = [evaluate(cluster, table(seed, 1000), POINT) for seed in (0, 1)]

verdict(not all(map(is_by_multiscale, far)), f"with the towns far apart: {list(map(outcome, far))}")
