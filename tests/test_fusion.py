"""Cheap sensors beside references, against `dense_effects`: a nugget for each kind."""

import numpy as np
import pytest
import test_effects
from dense_effects import Mixed
from dense_logs import DenseLogs
from test_effects import MEAN, METHODS, REML, case, evaluate, fitted, opened

CASES = {
    "kinds": ({"kinds", "scattered"}, MEAN, None),
    "kinds of merged rows": ({"kinds"}, REML, None),
    "kinds of merged rows with noise and effects": ({"kinds", "noise", "group"}, REML, 0.3),
    "kinds in time and replicates": ({"kinds", "time", "replicate", "sphere"}, None, 0.5),
    "kinds, nested and anisotropic": ({"kinds", "scattered", "richer", "noise"}, REML, None),
}


@pytest.fixture(scope="module", params=CASES)
def model(request):
    return case(*CASES[request.param])


test_the_likelihood_and_its_derivatives = test_effects.test_the_likelihood_and_its_derivatives_are_the_dense_ones
test_new_sites_and_left_out_rows = test_effects.test_new_sites_and_left_out_rows_have_their_levels
test_draws = test_effects.test_the_draws_of_one_level_share_its_effect
test_whole_sites_are_left_out = test_effects.test_whole_sites_are_left_out_with_their_effects


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("features", [{"kinds", "scattered"}, {"kinds"}], ids=["scattered", "merged"])
def test_known_noise_logarithms_and_reml_together(cluster, features, method):
    dense, _, fields = case(features | {"noise"}, REML, None)
    parameters = {
        name: value / 400 if "nugget" in name or "variance" in name else value
        for name, value in dense.parameters.items()
    }
    dense.data = dense.data.assign(value=np.exp(dense.data.value / 20) - 1, noise=dense.data.noise / 400)
    dense.parameters = parameters | {"shift": 1.0}
    logs = DenseLogs(dense.data, dense.parameters, ["intercept", "height"], reml=True)
    answer = evaluate(cluster, dense, fields | METHODS[method] | {"transform": "log", "gradient": True, "nodes": 2})
    assert abs(answer["loglik"] / logs.loglik() - 1) <= answer["error_bound"] + 1e-12 <= 1e-8
    gradient, information = logs.score()
    error = np.linalg.solve(
        np.linalg.cholesky(information), [answer["gradient"][name] for name in dense.parameters] - gradient
    )
    assert np.linalg.norm(error) <= answer["gradient_error_bound"] + 1e-5 <= 0.3


@pytest.mark.parametrize("name", ["kinds", "kinds of merged rows with noise and effects"])
def test_a_fit_ends_at_the_dense_maximum(cluster, name):
    dense, _, fields = case(*CASES[name])
    fit = fitted(cluster, dense.data, fixed={"smoothness": 0.9}, **fields)
    peak = Mixed(dense.data, fit["parameters"], dense.mean)
    assert fit["loglik"] == pytest.approx(peak.loglik(), rel=1e-8)
    gradient, information = peak.score()
    free = [
        nth
        for nth, (name, value) in enumerate(peak.parameters.items())
        if name != "smoothness" and (value > 1e-5 or gradient[nth] > 0)
    ]
    assert gradient[free] @ np.linalg.solve(information[np.ix_(free, free)], gradient[free]) < 0.02


def test_kinds_at_more_sites_than_a_panel_may_have(cluster):
    dense, _, fields = case({"kinds", "scattered"}, MEAN, None, sites=200)
    assert len(dense.data) > 2000
    assert evaluate(cluster, dense, fields)["loglik"] == pytest.approx(dense.loglik(), rel=1e-8)


def test_repeated_rows_of_a_kind_without_a_nugget_are_named(cluster):
    dense, _, fields = case({"kinds"}, MEAN, None)
    answer = cluster.evaluate(opened(cluster, dense.data), dense.parameters | {"nugget3": 0}, **fields)
    rows = dense.data.reset_index(drop=True).query("kind == 3")
    assert (
        answer["error"]["code"] == "not_positive_definite"
        and f"row {rows.index[rows.duplicated('x')][0] + 1} " in answer["error"]["message"]
    )
