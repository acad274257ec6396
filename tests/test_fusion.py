"""Cheap sensors beside references, against `dense_effects`: a nugget for each kind, and slopes on knots."""

import numpy as np
import pytest
import test_effects
from cluster import refusal
from dense_effects import Mixed
from dense_logs import DenseLogs
from test_effects import MEAN, METHODS, REML, case, evaluate, fitted, opened

CASES = {
    "kinds": ({"kinds", "scattered"}, MEAN, None),
    "kinds of merged rows": ({"kinds"}, REML, None),
    "kinds of merged rows with noise and effects": ({"kinds", "noise", "group"}, REML, 0.3),
    "kinds in time and replicates": ({"kinds", "time", "replicate", "sphere"}, None, 0.5),
    "kinds, nested and anisotropic": ({"kinds", "scattered", "richer", "noise"}, REML, None),
    "slopes": ({"slopes", "scattered"}, None, None),
    "slopes and kinds": ({"slopes", "kinds", "scattered", "noise"}, REML, None),
    "slopes of merged rows": ({"slopes", "noise"}, REML, None),
    "slopes of merged rows with effects": ({"slopes", "kinds"}, MEAN, 0.3),
    "slopes in time and replicates": ({"slopes", "time", "replicate", "sphere"}, REML, 0.5),
    "slopes, nested and anisotropic": ({"slopes", "scattered", "richer"}, MEAN, None),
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
    dense, _, fields = case(features | {"noise", "slopes"}, REML, None)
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


@pytest.mark.parametrize(
    "name",
    ["kinds", "kinds of merged rows with noise and effects", "slopes and kinds", "slopes of merged rows with effects"],
)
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


@pytest.mark.parametrize("place", [(179.5, 10), (-20, 89), (100, -90)], ids=["date line", "north pole", "south pole"])
def test_knots_go_round_the_globe(cluster, place):
    dense, _, fields = case({"slopes", "scattered", "sphere"}, MEAN, None)
    width = 1 if abs(place[1]) < 80 else 360
    data = dense.data.assign(lon=(width * dense.data.lon + place[0] + 180) % 360 - 180, lat=dense.data.lat + place[1])
    dense = Mixed(data, dense.parameters, MEAN)
    assert evaluate(cluster, dense, fields)["loglik"] == pytest.approx(dense.loglik(), rel=1e-8)


def test_slopes_that_the_data_lack_end_at_zero_and_real_ones_pass_a_test(cluster):
    dense, _, fields = case({"slopes", "scattered"}, MEAN, None)
    fixed = {name: dense.parameters[name] for name in ("range", "smoothness")}
    fit = fitted(cluster, dense.data, fixed=fixed, test={"slope_variance2": 0}, intervals=["slope_variance2"], **fields)
    assert fit["test"]["mixture"] and fit["test"]["p_value"] < 1e-3
    assert 0 < fit["intervals"][0]["lower"] < 0.3 * 37 < fit["intervals"][0]["upper"]
    # Neighbours take turns in the sign of this column's coefficient, so it varies less than chance would have it.
    twins = dense.data.loc[dense.data.index.repeat(2)].assign(cheap=lambda it: np.resize([1, -1], len(it)))
    fit = fitted(cluster, twins, fixed=fixed | {"nugget": 7}, **fields)
    assert fit["parameters"]["slope_variance2"] == 0 and "do not show that coefficient" in " ".join(fit["warnings"])


@pytest.mark.parametrize(
    "change, words",
    [
        ({"knots": 0.01}, "too many knots"),
        ({"knots": None}, "need `knots`"),
        ({"knots": 0}, "must be a step"),
        ({"slopes": []}, "those of `slopes`"),
        ({"slopes": ["height", "height"]}, "twice"),
        ({"slopes": ["height", "value"]}, "what the model explains"),
        ({"slopes": ["height", "lacking"]}, "lacking"),
        ({"slopes": ["height", "cheap", "x", "y", "step"]}, "up to 4"),
        ({"covariance": "network"}, "do not go with `network`"),
    ],
)
def test_slopes_that_cannot_be_fitted_are_refused_at_once(cluster, change, words):
    dense, _, fields = case({"slopes", "scattered"}, MEAN, None)
    assert words in str(refusal(opened, cluster, dense.data.assign(time=1), optimize=fields | change))


@pytest.mark.parametrize("step, words", [(0.01, "at most 1000"), (1e-30, "last digits")])
def test_an_evaluation_with_too_many_knots_is_refused(cluster, step, words):
    dense, _, fields = case({"slopes", "scattered"}, MEAN, None)
    error = cluster.evaluate(opened(cluster, dense.data), dense.parameters, **fields | {"knots": step})["error"]
    assert error["code"] == "invalid_input" and words in error["message"]
