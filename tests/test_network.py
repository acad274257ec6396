"""The covariances `separable` and `network` against `dense_network`, alone and with the other options."""

import mpmath
import numpy as np
import pandas as pd
import pytest
from cluster import refusal
from dense_network import VARIANCE, Network, axes_of, point_of, with_values
from test_effects import MEAN, REML, assert_sites_are_left_out, assert_within_bounds, evaluate, fitted, opened, rows_of

# Each has its features and its mean.
CASES = {
    "plain": (set(), None),
    "restricted, on the sphere": ({"sphere", "noise"}, REML),
    "separable": ({"separable"}, MEAN),
    "separable with effects": ({"separable", "effects", "uneven"}, REML),
    "each row at its own time": ({"own times"}, MEAN),
    "replicates": ({"replicate", "anisotropic"}, REML),
    "effects of groups": ({"group", "twice"}, MEAN),
    "no nugget and nothing that lasts": ({"zeros", "uneven"}, MEAN),
    "a nugget for each kind": ({"kinds", "noise", "twice"}, REML),
    "two pollutants": ({"pollutants", "twice"}, REML),
    "two pollutants without times": ({"pollutants", "twice", "timeless", "effects", "replicate"}, MEAN),
    "few rows": ({"few", "twice"}, REML),
}


def case(features, mean, sites=22, times=21, seed=0):
    """A panel with gaps in no order, as a dense model; new sites; and the fields of a request."""
    sites, times = (9, 8) if "few" in features else (sites, times)
    rng, size, rows = np.random.default_rng(seed), VARIANCE, (sites + 3) * times
    site, moment = np.divmod(np.arange(rows), times)
    table = pd.DataFrame(rng.random((rows, 2))[site], columns=axes_of(features)).assign(height=rng.random(rows)[site])
    steps = rng.exponential(size=times) if "uneven" in features else np.ones(times)
    table["time"] = 1e4 + steps.cumsum()[moment] + ("own times" in features) * rng.random(rows)
    parameters, fields = point_of(features, mean, smoothness=0.9)
    if "timeless" in features:
        in_time = ("time_range", "static_variance", "drift_variance", "drift_range")
        parameters, fields["covariance"] = {name: it for name, it in parameters.items() if name not in in_time}, None
        fields["effects"] = "(site)"
    if "zeros" in features:
        parameters |= {"nugget": 0, "static_variance": 0, "effect_variance": 0}
    if "twice" in features:
        table, site = pd.concat([table, table[::3]], ignore_index=True), np.r_[site, site[::3]]
    if "group" in features:
        table["group"], fields["effects"] = (
            np.where(site > sites, 99, site % 7 + rng.integers(2, size=len(site))),
            "group",
        )
    if "replicate" in features:
        table["day"], fields["replicate"] = rng.integers(3, size=len(site)), "day"
    if "noise" in features:
        table["noise"], fields["noise"] = size * 10 ** rng.uniform(-2, 0, len(site)), "noise"
    if "kinds" in features:
        table["kind"], fields["nugget_by"] = 1 + rng.integers(3, size=len(site)), "kind"
        parameters |= {"nugget2": size / 20, "nugget3": 2 * size}
    if "pollutants" in features:
        table["kind"], fields["nugget_by"] = 1 + rng.integers(2, size=len(site)) * (site % 5 > 0), "kind"
        fields["covariance"] = f"{fields['covariance'] or 'matern'},bivariate"
        last = {"effect_variance": parameters.pop("effect_variance"), "nugget2": size / 200}
        parameters |= {"scale2": 0.2, "correlation": -0.6} | last
    is_kept = (site < sites) & (rng.random(len(site)) < 0.85) & (table.time != table.time[4])
    data = table[is_kept].sample(frac=1, random_state=seed)
    # Gaps, new sites, and both before, between and after the data's times.
    new = pd.concat([table[~is_kept][:6], table[site >= sites][:: times // 3]])
    new = pd.concat([new, new[::4].assign(time=lambda it: it.time + np.resize([-30, 0.3, 25], len(it)))])
    return with_values(rng, data, parameters, mean), new, fields


@pytest.fixture(scope="module", params=CASES)
def model(request):
    return case(*CASES[request.param])


def opened_as_it_is(cluster, data):
    stored = cluster.request("POST", "/v1/datasets?missing=none", data.to_csv(index=False).encode())
    return cluster.new_fit(stored["id"])


def assert_derivatives(answer, names, gradient, information):
    whiten = np.linalg.inv(np.linalg.cholesky(information))
    error = whiten @ ([answer["gradient"][name] for name in names] - gradient)
    assert np.linalg.norm(error) <= answer["gradient_error_bound"] + 1e-6 <= 1e-3
    estimate = [[answer["information"][a][b] for b in names] for a in names]
    ratios = np.linalg.eigvalsh(whiten @ estimate @ whiten.T)
    assert 0.8 < ratios.min() and ratios.max() < 1.25


def test_the_likelihood_and_its_derivatives_are_the_dense_ones(cluster, model):
    dense, _, fields = model
    answer = evaluate(cluster, dense, fields | {"gradient": True, "nodes": 2})
    assert abs(answer["loglik"] / dense.loglik() - 1) <= answer["error_bound"] + 1e-13 <= 1e-8
    assert answer["logdet"] == pytest.approx(np.linalg.slogdet(dense.sigma)[1], rel=1e-9)
    assert answer["report"]["method"] == "kalman" and not answer["report"].get("retries")
    assert_derivatives(answer, dense.parameters, *dense.score())
    if dense.mean:
        assert answer["coefficients"]["estimates"] == pytest.approx(dense.coefficients(), rel=1e-8)
        assert answer["coefficients"]["covariance"] == pytest.approx(dense.of_coefficients, rel=1e-8)
    one = "time_range" if "time_range" in dense.parameters else "range"
    some = evaluate(cluster, dense, fields | {"gradient": [one]})
    assert some["loglik"] == answer["loglik"]
    assert some["gradient"] == {one: pytest.approx(answer["gradient"][one], rel=1e-10)}


def test_new_sites_and_left_out_rows_are_the_dense_ones(cluster, model):
    dense, new, fields = model
    # With more targets at one time than there are stations, those share one basis.
    spread = np.random.default_rng(0).random((90, 2))
    grid = new.iloc[[0, -1] * 45].assign(**dict(zip(new.columns[:2], spread.T, strict=True)))
    for sites in new, pd.concat([new, grid]), grid.drop(columns="group", errors="ignore"):
        means, errors = dense.krige(sites)
        stored = cluster.upload(sites.assign(value=0).to_csv(index=False))
        for places in {"predict": sites.to_dict("list")}, {"predict_at": stored}:
            found = evaluate(cluster, dense, fields | places)["prediction"]
            assert_within_bounds(cluster, found, means, np.diag(errors))
            assert max(found["mean_error_bound"], found["variance_error_bound"]) < 1e-5
    found = evaluate(cluster, dense, fields | {"leave_one_out": True})["prediction"]
    assert_within_bounds(cluster, found, *dense.leave_out(np.arange(len(dense.data))))
    assert found["sites_repeat"] and found["variance_error_bound"] < 1e-4


def test_whole_sites_are_left_out_exactly(cluster, model):
    assert_sites_are_left_out(cluster, model[0], model[2], 1e-8)


def test_draws_have_the_dense_distribution(cluster, model):
    (dense, new, fields), count = model, 4000
    new = pd.concat([new, new[:1]])
    means, errors = dense.krige(new)
    request = fields | {"predict": new.to_dict("list"), "draws": count, "seed": 5}
    draws = rows_of(cluster, evaluate(cluster, dense, request)["prediction"]).filter(like="draw").to_numpy()
    variances, directions = np.linalg.eigh(errors)
    is_free = variances > 1e-9 * variances.max()
    white = (directions[:, is_free] / np.sqrt(variances[is_free])).T @ (draws - means[:, None])
    # A singular value of standard normals strays so far with a chance below 1e-7 (Davidson and Szarek).
    assert abs(np.linalg.svd(white, compute_uv=False) - np.sqrt(count)).max() < np.sqrt(len(white)) + 6
    assert (draws[0] == draws[-1]).all()
    fewer = rows_of(cluster, evaluate(cluster, dense, request | {"draws": 3})["prediction"]).filter(like="draw")
    assert fewer.to_numpy() == pytest.approx(draws[:, :3], abs=1e-4)


@pytest.mark.parametrize("mean", [MEAN, REML], ids=["plain", "restricted"])
def test_a_model_of_logarithms_has_its_jacobian_and_the_derivative_by_its_shift(cluster, mean):
    dense, new, fields = case(set(), mean)
    small = {
        name: value / 400 if "variance" in name or name == "nugget" else value
        for name, value in dense.parameters.items()
    }
    values = np.exp(dense.data.value / 20) - 2

    def of_logs(shift):
        logs = Network(dense.data.assign(value=np.log(values + shift)), small, mean)
        return logs, logs.loglik() - logs.values.sum()

    logs, loglik = of_logs(2)
    request = fields | {"transform": "log", "gradient": True, "predict": new.to_dict("list")}
    answer = cluster.evaluate(opened(cluster, dense.data.assign(value=values)), small | {"shift": 2}, **request)
    assert abs(answer["loglik"] / loglik - 1) <= answer["error_bound"] + 1e-13 <= 1e-8
    by_shift = (of_logs(2 + 1e-4)[1] - of_logs(2 - 1e-4)[1]) / 2e-4
    assert list(answer["gradient"].values()) == pytest.approx([*logs.score()[0], by_shift], rel=1e-5)
    means, errors = logs.krige(new)
    assert answer["prediction"]["mean"] == pytest.approx(np.exp(means + np.diag(errors) / 2) - 2, rel=1e-8)


@pytest.mark.parametrize(
    "name", ["restricted, on the sphere", "separable with effects", "a nugget for each kind"]
)
def test_a_fit_ends_at_the_dense_maximum(cluster, name):
    dense, _, fields = case(*CASES[name], sites=30, times=30)
    fit = fitted(cluster, dense.data, standard_errors=True, fixed={"smoothness": 0.9}, **fields)
    peak = Network(dense.data, fit["parameters"], dense.mean)
    free = [list(fit["parameters"]).index(name) for name in fit["uncertainty"]["names"]]
    gradient, information = peak.score()
    errors = np.linalg.inv(information[np.ix_(free, free)])
    assert list(fit["parameters"]) == list(dense.parameters) and gradient[free] @ errors @ gradient[free] < 0.02
    assert fit["loglik"] == pytest.approx(peak.loglik(), rel=1e-8) and fit["loglik"] > dense.loglik()
    assert fit["uncertainty"]["standard_errors"] == pytest.approx(np.sqrt(np.diag(errors)), rel=0.1)


def test_rows_that_are_set_aside_and_ranges_without_end_keep_the_promise(cluster):
    dense, _, fields = case({"noise"}, MEAN)
    is_wild = np.arange(len(dense.data)) % 50 == 0
    for changes in {}, {"time_range": 1e12, "drift_range": 1e-9}, {"range": 1e4, "smoothness": 2.9}:
        sound = Network(dense.data[~is_wild], dense.parameters | changes, MEAN)
        data = dense.data.assign(
            value=np.where(is_wild, 1e9 * dense.data.height, dense.data.value),
            noise=np.where(is_wild, 1e90, dense.data.noise),
        )
        answer = cluster.evaluate(opened_as_it_is(cluster, data), sound.parameters, **fields)
        assert answer["loglik"] == pytest.approx(sound.loglik() - is_wild.sum() * np.log(2e90 * np.pi) / 2, rel=1e-11)


def test_a_site_that_alone_determines_a_coefficient_is_not_predicted(cluster):
    dense, _, fields = case(set(), MEAN)
    is_alone = (dense.data.x == dense.data.x.iloc[0]).to_numpy()
    dense.data["height"] = 1.0 * is_alone
    rows = rows_of(cluster, evaluate(cluster, dense, fields | {"leave_sites_out": True})["prediction"])
    assert (np.isinf(rows.variance) == is_alone).all()


def test_what_cannot_be_done_is_refused_with_a_remedy(cluster):
    dense, new, fields = case({"twice"}, None)
    fit = opened(cluster, dense.data)
    singular = cluster.evaluate(fit, dense.parameters | {"nugget": 0}, **fields)["error"]
    assert singular["code"] == "not_positive_definite" and "raise the nugget" in singular["message"]
    for name in "network,nested", "separable,spacetime", "network,separable":
        assert "do not combine" in str(refusal(opened, cluster, dense.data, optimize={"covariance": name}))
    assert "fix `effect_variance` at 0" in str(
        refusal(opened, cluster, dense.data, optimize=fields | {"effects": "none"})
    )
    assert "drop `network`" in str(refusal(opened, cluster, dense.data.assign(time=1), optimize=fields))
    many = pd.DataFrame(np.random.default_rng(0).random((70_000, 4)), columns=["x", "y", "time", "value"])
    drawn = cluster.evaluate(
        fit, dense.parameters, predict_at=cluster.upload(many.to_csv(index=False)), draws=2, **fields
    )
    assert drawn["error"]["code"] == "invalid_input" and "draw fewer sites" in drawn["error"]["message"]
    assert "70000 stations" in str(refusal(opened, cluster, many, optimize=fields))
    failed = cluster.evaluate(opened(cluster, many), dense.parameters, **fields)["error"]
    assert failed["code"] == "invalid_input" and "70000 stations" in failed["message"]


def test_nuggets_follow_the_rising_order_of_their_labels_or_else_their_numbers(cluster):
    dense, new, fields = case({"kinds"}, None)

    def loglik(data, parameters=dense.parameters, **further):
        answer = cluster.evaluate(opened(cluster, data), parameters, **fields | further)
        return answer.get("loglik") or answer["error"]["message"]

    for labels in ["9", "10", "cheap"], ["Reference", "cheap", "old"], [-1, 0.5, 1]:
        assert loglik(dense.data.assign(kind=np.array(labels)[dense.data.kind - 1])) == pytest.approx(
            dense.loglik(), rel=1e-10
        )
    some = dense.data[dense.data.kind != 2]
    assert loglik(some) == pytest.approx(Network(some, dense.parameters).loglik(), rel=1e-10)
    assert "has 2 levels, but the model has 3" in loglik(some.assign(kind=some.kind * 10))
    assert "at most 8" in loglik(dense.data.assign(kind=np.arange(len(dense.data))))
    assert "say which column" in loglik(dense.data, nugget_by=None)
    asked = {"predict": new.to_dict("list"), "interval": "measurement"}
    assert "several nuggets" in str(refusal(lambda: loglik(dense.data, **asked)))


def test_a_drift_is_tested_only_at_a_fixed_range(cluster):
    dense, _, fields = case(set(), MEAN)
    asked = fields | {"test": {"drift_variance": 0}}
    assert "fix drift_range" in str(refusal(opened, cluster, dense.data, optimize=asked))
    fixed = {"drift_range": 6, "smoothness": 0.9}
    fit = fitted(cluster, dense.data, fixed=fixed, **asked)
    without = fitted(cluster, dense.data, fixed=fixed | {"drift_variance": 0}, **fields)
    assert fit["test"]["statistic"] == pytest.approx(2 * (fit["loglik"] - without["loglik"]), abs=0.02)
    assert fit["test"]["mixture"]


def test_data_without_a_drift_has_standard_errors_for_all_else(cluster):
    dense, _, fields = case({"separable", "effects"}, MEAN)
    fit = fitted(
        cluster, dense.data, standard_errors=True, fixed={"drift_variance": 0}, mean=MEAN, covariance="network"
    )
    assert {"variance", "time_range"} <= set(fit["uncertainty"]["names"]) and "drift_range" not in fit["uncertainty"][
        "names"
    ]


def test_a_long_series_keeps_a_narrow_bound(cluster):
    """Its entries' errors are charged as a share of the matrix. These sites are so far apart that each is an AR(1)."""
    rng, sites, times, kept = np.random.default_rng(0), 4, 30_000, np.exp(-1 / 3)
    values = rng.standard_normal((times, sites))
    data = pd.DataFrame({"x": np.tile(np.arange(sites), times), "y": 0, "time": np.arange(times).repeat(sites)})
    parameters = {"variance": 1, "range": 1e-3, "smoothness": 0.5, "nugget": 0.1, "time_range": 3}
    mean, spread, expected = np.zeros(sites, np.longdouble), np.longdouble(1), 0
    for row in values:
        expected -= np.sum(np.log(2 * np.pi * (spread + 0.1)) + (row - mean) ** 2 / (spread + 0.1)) / 2
        gain = spread / (spread + 0.1)
        mean, spread = kept * (mean + gain * (row - mean)), kept**2 * (1 - gain) * spread + 1 - kept**2
    new = {"x": [0], "y": [0], "time": [times]}
    fit = opened_as_it_is(cluster, data.assign(value=values.ravel()))
    answer = cluster.evaluate(fit, parameters, covariance="separable", predict=new)
    assert abs(answer["loglik"] / expected - 1) <= answer["error_bound"] < 2e-11
    assert_within_bounds(cluster, answer["prediction"], np.array([mean[0]], float), np.array([spread], float))


@pytest.mark.parametrize("drift_range", [1e14, 2e16])
def test_a_decay_below_rounding_is_not_lost_in_a_long_series(cluster, drift_range):
    """Each step's loss is too small to change a double, but all of them together move the likelihood by 1e-7."""
    times, nugget = 20_000, 0.01
    values = np.linspace(-0.5, 0.5, times) + 0.1 * np.random.default_rng(1).standard_normal(times)
    with mpmath.workprec(120):
        kept = mpmath.exp(-1 / mpmath.mpf(drift_range))
        mean, spread, expected = mpmath.mpf(0), mpmath.mpf(1), 0
        for value in values.tolist():
            total = spread + nugget
            expected -= mpmath.log(2 * mpmath.pi * total) + (value - mean) ** 2 / total
            mean, spread = kept * (mean + spread / total * (value - mean)), kept**2 * (spread * nugget / total - 1) + 1
    data = pd.DataFrame({"x": np.repeat([0, 1], times), "y": 0, "time": np.tile(np.arange(times), 2)})
    parameters = {"variance": 1e-30, "range": 1, "smoothness": 0.5, "nugget": nugget, "time_range": 1}
    parameters |= {"static_variance": 0, "effect_variance": 0, "drift_variance": 1, "drift_range": drift_range}
    fit = opened_as_it_is(cluster, data.assign(value=np.r_[values, -values]))
    answer = cluster.evaluate(fit, parameters, covariance="network")
    assert abs(answer["loglik"] / float(expected) - 1) <= answer["error_bound"]


def test_a_term_below_the_rounding_of_another_is_within_the_bound_or_refused(cluster):
    """The sites are far apart and the moving field has no memory, so each site has two eigenvalues."""
    sites, times, faint, nugget = 900, 3, 5e-17, 1e-7
    values = 1e-3 * nugget**0.5 * np.random.default_rng(1).standard_normal((times, sites))
    site, time = np.tile(np.arange(sites), times), np.arange(times).repeat(sites)
    data = pd.DataFrame({"x": site % 32, "y": site // 32, "time": time, "value": values.ravel()})
    parameters = {"variance": faint, "range": 1e-4, "smoothness": 0.5, "nugget": nugget, "time_range": 1e-4}
    parameters |= {"static_variance": 1, "effect_variance": 1, "drift_variance": 0, "drift_range": 1}
    answer = cluster.evaluate(opened_as_it_is(cluster, data), parameters, covariance="network")
    small, large, along = nugget + faint, nugget + faint + 2 * times, np.sum(values.sum(axis=0) ** 2) / times
    logdet = sites * (times * np.log(2 * np.pi) + (times - 1) * np.log(small) + np.log(large))
    expected = -(logdet + (np.sum(values**2) - along) / small + along / large) / 2
    if answer["state"] == "saved":
        assert abs(answer["loglik"] / expected - 1) <= answer["error_bound"]
    else:
        assert answer["error"]["code"] == "inaccurate"


def test_a_station_is_known_again_after_rounding_and_a_near_miss_is_told(cluster):
    dense, new, fields = case({"sphere"}, MEAN)
    gaps = new[:6]
    means, errors = dense.krige(gaps)
    found = evaluate(cluster, dense, fields | {"predict": gaps.assign(lon=gaps.lon + 360 - 360).to_dict("list")})
    assert_within_bounds(cluster, found["prediction"], means, np.diag(errors))
    assert (gaps.lon + 360 - 360 != gaps.lon).any() and "warnings" not in found["prediction"]
    single = gaps.assign(lon=gaps.lon - 360).astype({"lon": np.float32, "lat": np.float32}).astype(float)
    found = evaluate(cluster, dense, fields | {"predict": single.to_dict("list")})
    assert found["prediction"]["warnings"][0].startswith("6 of the new sites are all but at a station, and count as")
    assert_within_bounds(cluster, found["prediction"], means, np.diag(errors))
    beside = gaps.assign(lat=gaps.lat + 1e-5)
    found, (means, errors) = evaluate(cluster, dense, fields | {"predict": beside.to_dict("list")}), dense.krige(beside)
    assert found["prediction"]["warnings"][0].startswith("6 of the new sites are all but at a station, yet count as")
    assert_within_bounds(cluster, found["prediction"], means, np.diag(errors))


@pytest.mark.parametrize("unit", [1e-9, 1e9])
def test_two_pollutants_may_have_units_that_are_far_apart(cluster, unit):
    dense, _, fields = case({"pollutants", "twice"}, None, sites=14, times=12)
    is_second = dense.data.kind == 2
    data = dense.data.assign(value=20 + dense.data.value, second=1.0 * is_second, its=dense.data.height * is_second)
    fields["mean"] = {"covariates": ["height", "second", "its"]}
    rescaled, point = data.assign(value=data.value * unit**data.second), dense.parameters
    moved = {"scale2": unit * point["scale2"], "nugget2": unit**2 * point["nugget2"]}
    jacobian = np.log(unit) * sum(is_second)
    plain = cluster.evaluate(opened(cluster, data), point, **fields)
    answer = cluster.evaluate(opened(cluster, rescaled), point | moved, **fields)
    assert answer.get("loglik") == pytest.approx(plain["loglik"] - jacobian, rel=1e-8), answer
    plain, fit = (fitted(cluster, it, **fields) for it in (data, rescaled))
    assert fit["loglik"] == pytest.approx(plain["loglik"] - jacobian, abs=0.05)
