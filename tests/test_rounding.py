"""The multiscale method's allowance for rounding is a model. These cases line the roundings up against it.

On a lattice every cell has the same rotation and the same entries. With a long range and a small nugget the
regressions are all but exact, so that rounding is most of the error. The truth is in long double.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor

import cases
import numpy as np
import pytest
import reference


def on_a_line(values, parameters):
    """By Durbin's recursion, for sites 0, 1, 2, ... and a smoothness of 1/2, 3/2 or 5/2."""
    n, values = len(values), values.astype(np.longdouble)
    x = np.arange(n, dtype=np.longdouble) / parameters["range"]
    polynomial = {0.5: 1, 1.5: 1 + x, 2.5: 1 + x + x * x / 3}[parameters["smoothness"]]
    covariance = parameters["variance"] * polynomial * np.exp(-x)
    weights, variance, deviance = np.zeros(n, np.longdouble), covariance[0] + parameters["nugget"], 0
    for k in range(n):
        if k:
            earlier = weights[: k - 1]
            weights[k - 1] = last = (covariance[k] - earlier @ covariance[1:k][::-1]) / variance
            earlier -= last * earlier[::-1]
            variance *= 1 - last * last
        deviance += np.log(2 * np.pi * variance) + (values[k] - weights[:k] @ values[:k][::-1]) ** 2 / variance
    return float(-deviance / 2)


def lattice(shape, smoothness, reach, nugget, striped):
    points = np.array(list(itertools.product(*map(range, shape))), float)
    parameters = {"variance": 1.0, "range": reach * shape[0], "smoothness": smoothness, "nugget": nugget}
    noise = (-1.0) ** points[:, 0] if striped else np.random.default_rng(1).standard_normal(len(points))
    values = np.sin(points[:, 0] / parameters["range"]) + np.sqrt(nugget) * noise
    return cases.Case(f"lattice {shape}, striped {striped}", ("x", "y"), points, values, parameters)


def share_of_bound(cluster, case):
    """Nothing unless the multiscale method answers."""
    evaluation = cluster.evaluate(cluster.new_fit(cluster.upload(case.csv())), case.parameters, method="multiscale")
    if evaluation["state"] != "saved" or evaluation["report"]["method"] != "multiscale":
        return None
    if case.coordinates[:, 1].any():
        truth = reference.extended_loglik(*case.sites, case.values, case.parameters)
    else:
        truth = on_a_line(case.values, case.parameters)
    return abs(evaluation["loglik"] / truth - 1) / evaluation["error_bound"]


@pytest.mark.parametrize("shape", [(1024, 1), (6144, 1), (16, 16)], ids=str)
def test_roundings_that_recur_stay_within_the_bound(cluster, shape):
    models = itertools.product([0.5, 2.5], [0.3, 1e3, 1e9], [1e-2, 1e-5], [False, True])
    all_cases = [lattice(shape, *model) for model in models]
    with ThreadPoolExecutor(4) as pool:
        shares = zip(pool.map(lambda case: share_of_bound(cluster, case), all_cases), map(str, all_cases))
        shares = [share for share in shares if share[0] is not None]
    print(f"\n{len(shares)} of {len(all_cases)} answered by this method; the worst share of the bound: {max(shares)}")
    assert len(shares) >= len(all_cases) / 4 and max(shares)[0] <= 1
