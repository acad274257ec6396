"""The method for panels of many stations, against `dense_network` and against the Kalman filter."""

import numpy as np
import pandas as pd
import pytest
import scipy.linalg
from cluster import Cluster, refusal
from dense_network import Network, axes_of, point_of, with_values
from test_effects import MEAN, REML, assert_within_bounds, evaluate, fitted, opened, rows_of

BY_MODES = {"method": "kronecker"}
# Each has its features and its mean.
CASES = {
    "complete": ({"complete"}, None),
    "with gaps": (set(), MEAN),
    "restricted, on the sphere": ({"sphere", "uneven"}, REML),
    "separable and smooth, in towns": ({"separable", "smooth", "towns"}, MEAN),
    "replicates": ({"replicate", "anisotropic"}, REML),
    "along a road, with an outage": ({"road", "outage"}, MEAN),
}


def case(features, mean, sites=550, times=4, seed=0):
    """A panel in no order, as a dense model; and the fields of a request."""
    rng = np.random.default_rng(seed)
    site, moment = np.divmod(np.arange(sites * times), times)
    places = rng.random((sites, 2)) * [1, "road" not in features]
    if "towns" in features:
        places[100:] = places[rng.integers(5, size=sites - 100)] + rng.normal(0, 0.02, (sites - 100, 2))
    table = pd.DataFrame(places[site], columns=axes_of(features)).assign(height=rng.random(len(site)))
    table["time"] = 1e4 + (rng.exponential(size=times) if "uneven" in features else np.ones(times)).cumsum()[moment]
    parameters, fields = point_of(features, mean, smoothness=2.2 if "smooth" in features else 0.6)
    if "replicate" in features:
        table["day"], fields["replicate"] = moment // (times - 1), "day"
    is_gap = rng.random(len(site)) < 0.1 * ("complete" not in features)
    if "outage" in features:
        is_gap |= (places[site, 0] < 0.3) & (moment == 1)
    return with_values(rng, table[~is_gap].sample(frac=1, random_state=seed), parameters, mean), fields


@pytest.fixture(scope="module", params=CASES)
def model(request):
    return case(*CASES[request.param], times=5 if request.param == "replicates" else 4)


def assert_same_gradient(answer, exact):
    names = list(exact["gradient"])
    information = np.array([[exact["information"][a][b] for b in names] for a in names])
    whiten = np.linalg.inv(np.linalg.cholesky(information))
    error = np.linalg.norm(whiten @ [answer["gradient"][name] - exact["gradient"][name] for name in names])
    assert error <= min(answer["gradient_error_bound"], 0.1) and answer["gradient_error_bound"] < 1.2
    if "information" in answer:
        ratios = scipy.linalg.eigvalsh([[answer["information"][a][b] for b in names] for a in names], information)
        assert 0.7 < ratios.min() and ratios.max() < 1.4


def test_the_likelihood_is_the_dense_one_and_its_gradient_that_of_the_filter(cluster, model):
    dense, fields = model
    answer = evaluate(cluster, dense, fields | BY_MODES | {"gradient": True, "nodes": 2})
    assert answer["report"]["method"] == "kronecker"
    assert abs(answer["loglik"] / dense.loglik() - 1) <= answer["error_bound"] <= 1e-8
    assert answer["logdet"] == pytest.approx(np.linalg.slogdet(dense.sigma)[1], rel=2e-8)
    if dense.mean:
        assert answer["coefficients"]["estimates"] == pytest.approx(dense.coefficients(), rel=1e-7)
        assert answer["coefficients"]["covariance"] == pytest.approx(dense.of_coefficients, rel=1e-7)
    assert_same_gradient(answer, evaluate(cluster, dense, fields | {"gradient": True}))
    assert evaluate(cluster, dense, fields | BY_MODES | {"nodes": 1})["loglik"] == answer["loglik"]


def assert_close(cluster, answer, means, variances):
    """No variance is too small, or 1% too large."""
    assert answer["report"]["method"] == "kronecker"
    assert_within_bounds(cluster, answer["prediction"], means, variances)
    found = rows_of(cluster, answer["prediction"])
    assert (variances <= found.variance).all() and (found.variance < 1.01 * variances).all()
    assert (abs(found["mean"] - means) < 1e-3 * np.sqrt(variances)).all()


def test_new_sites_and_left_out_rows_are_the_dense_ones(cluster, model):
    (dense, fields), rng = model, np.random.default_rng(1)
    # Stations and other sites, some far outside; at the data's times, between them and beyond.
    new = dense.data.sample(400, random_state=1).drop(columns="value")
    new.iloc[100:, :2] += rng.normal(size=(300, 2)) * rng.choice([0.001, 0.05, 0.5], (300, 1))
    new = pd.concat([new, new[::3].assign(time=lambda it: it.time + rng.choice([-9, 0.3, 1], len(it)))])
    means, errors = dense.krige(new)
    answer = evaluate(cluster, dense, fields | BY_MODES | {"predict": new.to_dict("list"), "nodes": 2})
    assert_close(cluster, answer, means, np.diag(errors))
    assert answer["prediction"]["mean_error_bound"] < 1e-3
    exact = rows_of(cluster, evaluate(cluster, dense, fields | {"leave_one_out": True})["prediction"])
    answer = evaluate(cluster, dense, fields | BY_MODES | {"leave_one_out": True})
    assert_close(cluster, answer, exact["mean"].to_numpy(), (1 - 1e-6) * exact.variance.to_numpy())


def test_a_model_of_logarithms_is_that_of_the_filter(cluster):
    dense, fields = case(set(), REML, sites=300)
    is_variance = {name: "variance" in name or name == "nugget" for name in dense.parameters}
    small = {name: value / 400 ** is_variance[name] for name, value in dense.parameters.items()} | {"shift": 2}
    fit = opened(cluster, dense.data.assign(value=np.exp(dense.data.value / 20) - 2))
    request = fields | {"transform": "log", "gradient": True}
    answer, exact = (cluster.evaluate(fit, small, **request, **method) for method in (BY_MODES, {}))
    assert answer["report"]["method"] == "kronecker"
    assert abs(answer["loglik"] / exact["loglik"] - 1) <= answer["error_bound"] + exact["error_bound"]
    assert_same_gradient(answer, exact)


def test_a_fit_ends_at_the_maximum(cluster):
    dense, fields = case({"separable"}, MEAN, sites=300)
    fit, exact = (fitted(cluster, dense.data, **fields, **method) for method in (BY_MODES, {}))
    assert fit["loglik"] == pytest.approx(Network(dense.data, fit["parameters"], MEAN).loglik(), rel=1e-8)
    assert fit["loglik"] == pytest.approx(exact["loglik"], abs=0.01)


@pytest.mark.parametrize("features", [set(), {"separable", "smooth", "towns"}])
def test_modes_that_are_interpolated_agree_with_the_filter(cluster, features):
    parameters, fields = point_of(features, None, smoothness=2.2 if "smooth" in features else 0.6)
    fit = opened(cluster, many_stations(300, 30)[0])
    answer, exact = (cluster.evaluate(fit, parameters, gradient=True, **fields, **it) for it in (BY_MODES, {}))
    assert answer["report"]["method"] == "kronecker" and not answer["report"]["retries"]
    assert abs(answer["loglik"] / exact["loglik"] - 1) <= answer["error_bound"] + exact["error_bound"]
    assert_same_gradient(answer, exact)


@pytest.mark.parametrize("fields", [{"mean": MEAN}, {"mean": REML, "transform": "log"}])
def test_a_fit_of_many_stations_starts_at_its_maximum(cluster, fields):
    data = case({"separable"}, MEAN, sites=1_100, times=3)[0].data
    data = data.assign(value=np.exp(data.value / 20) - 2) if "transform" in fields else data
    fit = fitted(cluster, data, covariance="separable", effects="none", **fields, **BY_MODES)
    assert fit["converged"] and fit["evaluations"] <= 2


def many_stations(stations=2_100, times=2):
    rng = np.random.default_rng(3)
    rows = pd.DataFrame(rng.random((stations, 2)).repeat(times, axis=0), columns=["x", "y"])
    rows = rows.assign(time=np.tile(np.arange(times), stations), value=3 * rng.standard_normal(len(rows)))
    parameters = {"variance": 5, "range": 0.1, "smoothness": 0.5, "nugget": 5, "time_range": 2}
    return rows.drop(index=rows.index[::11]), parameters


def test_it_is_chosen_for_more_stations_than_the_filter_takes(cluster):
    dense = Network(*many_stations())
    answer = evaluate(cluster, dense, {"covariance": "separable"})
    assert answer["report"]["method"] == "kronecker"
    assert abs(answer["loglik"] / dense.loglik() - 1) <= answer["error_bound"] <= 1e-8


def test_the_filter_stands_in_if_the_cluster_can_hold_it(tmp_path):
    rows, parameters = many_stations()
    parameters["nugget"], answers = 0, {}
    for memory in "512MiB", "2GiB":
        with Cluster(1, tmp_path / memory, flags=["--memory", memory]) as own:
            answers[memory] = own.evaluate(opened(own, rows), parameters, covariance="separable")
    assert (
        answers["512MiB"]["error"]["code"] == "inaccurate"
        and "raise the nugget" in answers["512MiB"]["error"]["message"]
    )
    assert answers["2GiB"]["loglik"] == pytest.approx(Network(rows, parameters).loglik(), rel=1e-10)


OUTAGES = {
    "a strip": lambda rows: rows.x < 0.3,
    "a disc": lambda rows: np.hypot(rows.x - 0.5, rows.y - 0.45) < 0.25,
    "most of a corner": lambda rows: (rows.x + rows.y < 0.9) & (1e4 * rows.x % 1 < 0.8),
}


@pytest.mark.parametrize("outage", OUTAGES)
def test_an_outage_gets_the_filters_answer(cluster, outage):
    rows, parameters = many_stations(stations=1_500, times=6)
    fit = opened(cluster, rows[~(OUTAGES[outage](rows) & rows.time.between(2, 4))])
    ours, filtered = (
        cluster.evaluate(fit, parameters | {"nugget": 0.2}, covariance="separable", method=it)
        for it in ("kronecker", "kalman")
    )
    assert ours["report"]["method"] == "kronecker"
    assert abs(ours["loglik"] / filtered["loglik"] - 1) <= ours["error_bound"] + filtered["error_bound"]


def test_what_it_cannot_do_is_refused_with_a_remedy(cluster):
    rows, parameters = many_stations()
    count = np.arange(len(rows))
    for data, fields, remedy in [
        (rows.assign(noise=1.0), {"noise": "noise"}, "drop `noise`"),
        (pd.concat([rows, rows[:1].assign(value=1.0)]), {}, f"data rows 1 and {len(rows) + 1} do"),
        (rows.assign(time=count), {}, "round the times"),
        (rows.assign(time=count % 4), {}, "55% are"),
    ]:
        error = cluster.evaluate(opened(cluster, data), parameters, covariance="separable", **fields)["error"]
        assert error["code"] == "invalid_input" and remedy in error["message"] and "2100 stations" in error["message"]
        assert remedy in str(refusal(opened, cluster, data, optimize=fields | {"covariance": "network"}))
    draws = {"predict": rows[:2].to_dict("list"), "draws": 2, "covariance": "separable"}
    assert "there are no draws" in cluster.evaluate(opened(cluster, rows), parameters, **draws)["error"]["message"]
    rows, _ = many_stations(stations=20_000)
    error = cluster.evaluate(opened(cluster, rows), parameters | {"nugget": 0}, covariance="separable")["error"]
    assert error["code"] == "inaccurate" and "raise the nugget" in error["message"]
