"""The effects of more stations than may have indicators, against `dense_effects`."""

import numpy as np
import pandas as pd
import pytest
import test_effects
from dense_effects import Mixed
from dense_logs import DenseLogs
from test_effects import MEAN, METHODS, REML, assert_within_bounds, case, evaluate, fitted, opened

CASES = {
    "sites": (set(), MEAN, 0.5),
    "labels, kinds and noise": ({"labels", "kinds", "noise"}, REML, 2),
    "no variance": ({"sphere", "noise"}, None, 0),
}


def stations(features, mean, share, sites=1050):
    return case(features, mean, share, sites=sites, times=2)


@pytest.fixture(scope="module", params=CASES)
def model(request):
    """Its new sites are not stations."""
    dense, new, fields = stations(*CASES[request.param])
    return dense, new[~new.iloc[:, 0].isin(dense.data.iloc[:, 0])], fields


test_the_likelihood_and_its_derivatives = test_effects.test_the_likelihood_and_its_derivatives_are_the_dense_ones
test_new_sites_and_left_out_rows = test_effects.test_new_sites_and_left_out_rows_have_their_levels
test_draws = test_effects.test_the_draws_of_one_level_share_its_effect


def test_whole_sites_are_left_out(cluster, model):
    test_effects.assert_sites_are_left_out(cluster, model[0], model[2] | METHODS["multiscale"], 0.02)


def test_a_fit_ends_at_the_dense_maximum(cluster):
    dense, _, fields = stations(*CASES["sites"])
    fit = fitted(cluster, dense.data, fixed={"smoothness": 0.9}, effects="(site)", **fields)
    peak = Mixed(dense.data, fit["parameters"], MEAN)
    (gradient, information), free = peak.score(), [0, 1, 3, 4]
    assert fit["loglik"] == pytest.approx(peak.loglik(), rel=1e-8) and fit["evaluations"] <= 5
    assert gradient[free] @ np.linalg.solve(information[np.ix_(free, free)], gradient[free]) < 0.02


def test_known_noise_logarithms_slopes_and_reml_together(cluster):
    dense, _, fields = stations({"labels", "noise", "slopes"}, REML, 0.5, sites=700)
    data = dense.data.assign(station=dense.data.group, cheap=dense.data.group % 2)
    dense.data = data.assign(value=np.exp(data.value / 20) - 1, noise=data.noise / 400)
    scaled = {name: value / 400 for name, value in dense.parameters.items() if "nugget" in name or "variance" in name}
    dense.parameters |= scaled | {"shift": 1.0}
    logs = DenseLogs(dense.data, dense.parameters, ["intercept", "height"], reml=True)
    answer = evaluate(cluster, dense, fields | METHODS["multiscale"] | {"transform": "log", "gradient": True})
    assert abs(answer["loglik"] / logs.loglik() - 1) <= answer["error_bound"] + 1e-12 <= 1e-8
    (gradient, information), names = logs.score(), list(dense.parameters)
    whiten = np.linalg.inv(np.linalg.cholesky(information))
    error = whiten @ ([answer["gradient"][name] for name in names] - gradient)
    assert np.linalg.norm(error) <= answer["gradient_error_bound"] + 1e-5 <= 0.3
    ratios = np.linalg.eigvalsh(whiten @ [[answer["information"][a][b] for b in names] for a in names] @ whiten.T)
    assert 0.7 < ratios.min() and ratios.max() < 1.4


def test_a_station_is_predicted_with_its_effect_or_else_refused(cluster):
    dense, _, fields = stations(*CASES["sites"], sites=520)
    own = dense.data.drop(columns="value")[:3]
    means, errors = dense.krige(own)
    fields |= {"predict": own.to_dict("list")}
    assert_within_bounds(cluster, evaluate(cluster, dense, fields)["prediction"], means, np.diag(errors))
    dense, new, _ = stations(*CASES["sites"])
    sites = {name: [new[name].iloc[-1], dense.data[name].iloc[-1]] for name in own}
    error = cluster.evaluate(opened(cluster, dense.data), dense.parameters, **fields | {"predict": sites})["error"]
    assert error["code"] == "invalid_input" and "new site 2 has the effect of a station" in error["message"]


def test_they_join_the_noise_in_double_double_too(cluster):
    rng, sites, noise = np.random.default_rng(5), 1005, 1e-12
    single = pd.DataFrame(rng.random((sites, 2)), columns=["x", "y"])
    single["value"] = np.sin(3 * single.x) + 1e-6 * rng.standard_normal(sites)
    point = {"variance": 1, "range": 0.5, "smoothness": 4}
    # Two equal rows with twice the noise have the density of one, times that of their difference at zero.
    twice = cluster.evaluate(
        opened(cluster, pd.concat([single, single])), point | {"nugget": 2 * noise, "effect_variance": 3 * noise}
    )
    once = cluster.evaluate(opened(cluster, single), point | {"nugget": 4 * noise})
    assert twice["state"] == "saved" and twice["report"]["retries"], twice
    assert twice["loglik"] == pytest.approx(once["loglik"] - sites / 2 * np.log(8 * np.pi * noise), rel=1e-8)
