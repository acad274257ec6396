"""The gradient and the information, by both methods, against those from the whole inverse.

    pytest tests/test_gradient.py -s --gradient-cases 300 --case-seed 7
"""

import secrets
from concurrent.futures import ThreadPoolExecutor

import cases
import numpy as np
import pytest
from cluster import as_flags, printed, refusal
from dense_gradient import NAMES, inverse, score

# What the reference's own derivatives may be off by, in standard errors.
REFERENCE_ERROR = 1e-5
POINT = {"variance": 1.5, "range": 0.2, "smoothness": 0.8, "nugget": 0.1}


def compare(cluster, seed, index):
    """The error and its bound in standard errors, the largest relative error of a standard error, and the length."""
    method, rng = "multiscale" if index // 8 % 4 else "cholesky", np.random.default_rng([seed, index, 2])
    case = cases.make("varied", seed, index)
    n, mean, design = len(case.values), None, None
    if n < 100:
        return None
    if rng.random() < 2 / 3:
        mean = {"covariates": [case.axes[0]] * (rng.random() < 0.5), "reml": bool(rng.random() < 0.5)}
        design = np.column_stack([np.ones(n)] + [case.coordinates[:, 0] - case.coordinates[:, 0].mean()] * len(mean["covariates"]))
    fit = cluster.new_fit(cluster.upload(case.csv()))
    fields = {"method": method, "tile": case.tile, "nodes": 1 + index % 3, "mean": mean}
    fields |= {"product": "far_field"} if index // 8 % 4 == 3 else {}
    answer = cluster.evaluate(fit, case.parameters, gradient=True, **fields)
    if answer["state"] != "saved":
        # Only the last resort, double-double, has no gradient.
        assert answer["error"]["code"] in ("inaccurate", "not_positive_definite"), f"{case}: {answer['error']}"
        print("refused", case)
        return None
    gradient, information = score(*case.sites, case.values, case.parameters, design, mean and mean["reml"])
    lengths = np.sqrt(information.diagonal())
    if not lengths.all() or np.linalg.cond(information / np.outer(lengths, lengths)) > 1e12:
        print("no standard errors exist", case)
        return None
    assert "gradient_error_bound" in answer, case
    error = np.array([answer["gradient"][name] for name in NAMES]) - gradient
    reported = np.array([[answer["information"][a][b] for b in NAMES] for a in NAMES])
    ratios = np.sqrt(inverse(reported).diagonal() / inverse(information).diagonal())
    size = np.sqrt(error @ inverse(information) @ error)
    length = np.sqrt(gradient @ inverse(information) @ gradient)
    found = answer["report"]["method"], size, answer["gradient_error_bound"], abs(ratios - 1).max(), length
    print("{} error {:.1e} bound {:.1e} standard errors off {:.3f} length {:.0e}".format(*found), mean, case)
    return found


def test_gradients_are_within_their_bounds(cluster, pytestconfig):
    seed, count = pytestconfig.getoption("--case-seed"), pytestconfig.getoption("--gradient-cases")
    seed = secrets.randbelow(10**6) if seed == "fresh" else int(seed)
    with ThreadPoolExecutor(4) as pool:
        found = [each for each in pool.map(lambda index: compare(cluster, seed, index), range(count)) if each]
    assert len(found) > 0.6 * count
    methods, errors, bounds, off, _ = map(np.array, zip(*found))
    for method in "cholesky", "multiscale":
        its = methods == method
        print(
            f"seed {seed}, {method}: {its.sum()} cases; error at most {errors[its].max():.1e}; bound: median {np.median(bounds[its]):.1e},"
            f" at most {bounds[its].max():.1e}; worst standard error: median {np.median(off[its]):.1%} off, at most {off[its].max():.1%},"
            f" {(off[its] > 0.1).sum()} over 10%"
        )
    assert (errors <= bounds + REFERENCE_ERROR).all()
    assert errors.max() < 0.01
    # The information is an estimate from random probes.
    assert np.median(off) < 0.05 and np.quantile(off, 0.75) < 0.1


@pytest.fixture
def data(tmp_path):
    case = cases.make("varied", 1, 0)
    (tmp_path / "data.csv").write_text(case.csv())
    return tmp_path / "data.csv"


def test_asking_for_the_gradient_keeps_the_value(data):
    for method in "cholesky", "multiscale":
        plain, rich = (printed("loglik", data, *as_flags(POINT), "--method", method, *more) for more in ([], ["--gradient"]))
        assert "gradient" not in plain and tuple(rich["gradient"]) == NAMES
        assert plain["loglik"] == pytest.approx(rich["loglik"], rel=plain["error_bound"] + rich["error_bound"])


def test_some_derivatives_may_be_asked_for(cluster, data):
    fit = cluster.new_fit(cluster.upload(data.read_text()))
    whole, part = (cluster.evaluate(fit, POINT, gradient=by) for by in (True, ["nugget", "range"]))
    assert part["gradient"] == {name: whole["gradient"][name] for name in ("range", "nugget")}
    assert "gradient" not in cluster.evaluate(fit, POINT, gradient=False)
    for wrong in ["sill"], 1:
        assert refusal(cluster.submit, fit, POINT, gradient=wrong).status == 400
