"""Cases whose rounding errors line up with each other and with the data, so that they add rather than cancel.

Sites at one station share their entries of the matrix, and on a lattice every cell has the same entries. With a long range
and a small nugget, rounding is then most of the error. `search.py` looks for more such cases.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cases
import numpy as np
import pytest
import search


def evaluate(cluster, case, **options):
    return cluster.evaluate(cluster.new_fit(cluster.upload(case.csv())), case.parameters, **options)


def on_a_line(values, parameters):
    """By Durbin's recursion, for sites 0, 1, 2, ... and a smoothness of 1/2, 3/2 or 5/2. In long double, and in quadratic time."""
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
        deviance += np.log(8 * np.arctan(np.longdouble(1)) * variance) + (values[k] - weights[:k] @ values[:k][::-1]) ** 2 / variance
    return -deviance / 2


def lattice(shape, smoothness, reach, nugget, striped):
    points = np.array(list(itertools.product(*map(range, shape))), float)
    parameters = {"variance": 1.0, "range": reach * shape[0], "smoothness": smoothness, "nugget": nugget}
    noise = (-1.0) ** points[:, 0] if striped else np.random.default_rng(1).standard_normal(len(points))
    values = np.sin(points[:, 0] / parameters["range"]) + np.sqrt(nugget) * noise
    return cases.Case(f"lattice {shape}, striped {striped}", ("x", "y"), points, values, parameters)


@pytest.mark.parametrize("shape", [(1024, 1), (6144, 1), (16, 16)], ids=str)
def test_roundings_that_recur_stay_within_the_bound(cluster, shape):
    def judge(model):
        case = lattice(shape, *model)
        evaluation = evaluate(cluster, case, method="multiscale")
        if evaluation["state"] == "saved":
            truth = case.exact.loglik if len(case.values) < 2000 else on_a_line(case.values, case.parameters)
            assert abs(evaluation["loglik"] / truth - 1) <= evaluation["error_bound"] <= 1e-8, str(case)
            return evaluation["report"]["method"]

    with ThreadPoolExecutor(4) as pool:
        methods = list(pool.map(judge, itertools.product([0.5, 2.5], [0.3, 1e3, 1e9], [1e-2, 1e-5], [False, True])))
    assert methods.count("multiscale") >= len(methods) / 4, "the method gave way so often that it went untested"


def stations(places, counts, values, parameters):
    parameters = dict(zip(("variance", "range", "smoothness", "nugget"), parameters))
    return cases.Case("stations", ("x", "y"), np.repeat(places, counts, axis=0), np.repeat(values, counts), parameters)


def two_stations(*parameters):
    return stations([[0.0, 0], [1, 0]], 128, [1.0, -1], parameters)


def close_stations(*parameters):
    table = np.loadtxt(Path(__file__).with_name("close_stations.csv.gz"), delimiter=",", skiprows=1)
    return stations(table[:, :2], 1, table[:, 2], parameters)


@pytest.mark.parametrize(
    ("make", "parameters", "method", "closed_form"),
    [
        (two_stations, (1, 1e7, 0.5, 3e-6), "multiscale", -8099883.597960),
        (two_stations, (1.5, 6e8, 0.5, 6e-6), None, -20251869.779118),
        (close_stations, (1.3, 0.3, 1.5, 1.2e-6), None, -38852432.625069),
    ],
)
def test_cases_that_were_once_answered_wrongly(cluster, make, parameters, method, closed_form):
    """Commit fd1a3f4 was off by 1.1e-8 to 3.9e-8, under bounds of about 4e-9. SciPy is about as far off on the last two."""
    case = make(*parameters)
    assert abs(case.exact.loglik - closed_form) < 1e-6
    evaluation = evaluate(cluster, case, method=method)
    assert evaluation["state"] == "saved", evaluation
    assert case.exact.error(evaluation) <= evaluation["error_bound"] <= 1e-8


def test_a_short_search_finds_no_answer_over_its_bound(cluster):
    """On commit fd1a3f4 it finds several."""
    found = search.Search(cluster, seed=1)
    for _ in range(12):
        found.breed()
    print(found.summary())
    assert not found.failed
    assert found.outcomes["no loglik"] < found.outcomes.total() / 50
    assert min(found.outcomes["multiscale"], found.outcomes["cholesky"]) > 50, "a method went untested"
