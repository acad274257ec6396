"""Random effects against `dense_effects`, alone and with the other options, by both methods."""

import io

import numpy as np
import pandas as pd
import pytest
from cluster import Cluster, refusal
from dense_effects import Mixed

MEAN = {"covariates": ["height"]}
REML = MEAN | {"reml": True}
METHODS = {"cholesky": {"tile": 64}, "multiscale": {"method": "multiscale", "product": "far_field"}}
# Each has its features, its mean, and the variance of its effects over that of the field.
CASES = {
    "sites in time": ({"time"}, MEAN, 0.5),
    "sites in time, restricted": ({"time", "sphere"}, REML, 0.5),
    "groups": ({"group", "scattered"}, None, 2),
    "huge effects": ({"group", "scattered"}, REML, 1e3),
    "no variance": ({"group", "time"}, MEAN, 0),
    "merged rows": (set(), REML, 0.3),
    "groups across merged rows": ({"group", "noise"}, MEAN, 0.3),
    "replicates": ({"group", "time", "replicate", "noise"}, REML, 1),
    "nested and anisotropic": ({"time", "richer"}, MEAN, 0.2),
}


def case(features, mean, share, sites=40, times=12, seed=0):
    """A panel with gaps, as a dense model; new sites; and the fields of a request."""
    rng, size, rows = np.random.default_rng(seed), 37.0, (sites + 2) * times
    site = np.arange(rows) // times
    places = rng.random((rows, 2))[np.arange(rows) if "scattered" in features else site]
    axes, width = (["lon", "lat"], 111) if "sphere" in features else (["x", "y"], 1)
    table = pd.DataFrame(places, columns=axes).assign(height=rng.random(rows)[site])
    parameters = {"variance": size, "range": 0.2 * width, "smoothness": 0.9, "nugget": 0.2 * size}
    fields, names = {"mean": mean}, []
    if "richer" in features:
        parameters |= {"variance2": size / 2, "range2": 0.7, "smoothness2": 1.4, "ratio": 0.5, "angle": 30}
        names += ["nested", "anisotropic"]
    if "time" in features:
        table["time"], parameters["time_range"] = np.arange(rows) % times, 2.5
        names += ["spacetime"]
    if "group" in features:
        table["group"], fields["effects"] = np.where(site > sites, 99, 3 * rng.integers(5, size=rows)), "group"
        table["height"] += rng.random(rows)
    if "labels" in features:
        table["group"], fields["effects"] = 7 * site, "group"
    if "replicate" in features:
        table["day"], fields["replicate"] = rng.integers(3, size=rows), "day"
    if "noise" in features:
        table["noise"], fields["noise"] = size * 10 ** rng.uniform(-2, 0, rows), "noise"
    if "kinds" in features:
        table["kind"], fields["nugget_by"] = rng.choice([1, 2, 3], rows, p=[0.2, 0.6, 0.2]), "kind"
        table["kind"] = table.kind.to_numpy()[site] if "labels" in features else table.kind
        parameters |= {"nugget2": 3 * size, "nugget3": 0.01 * size}
    if "slopes" in features:
        # The last new sites are beyond the data's knots.
        table[axes[0]] += 1.0 * (site > sites)
        table["cheap"], table["step"] = 1 * (rng.random(rows) < 0.7), 0.4 * width
        fields |= {"slopes": ["height", "cheap"], "knots": 0.4 * width}
        parameters |= {"slope_variance": 0.7 * size, "slope_variance2": 0.3 * size}
    parameters |= {} if share is None else {"effect_variance": share * size}
    is_kept = (site < sites) & (rng.random(rows) < 0.9)
    data, new = table[is_kept], pd.concat([table[~is_kept][:6], table[site >= sites][:: max(times // 4, 1)]])
    values = np.linalg.cholesky(Mixed(data, parameters).sigma) @ rng.standard_normal(len(data))
    dense = Mixed(data.assign(value=values + bool(mean) * (50 + 4 * data.height)), parameters, mean)
    return dense, new, fields | {"covariance": ",".join(names) or None}


def opened(cluster, data, **fields):
    return cluster.new_fit(cluster.upload(data.to_csv(index=False)), **fields)


def evaluate(cluster, dense, fields):
    answer = cluster.evaluate(opened(cluster, dense.data), dense.parameters, **fields)
    assert answer["state"] == "saved", answer["error"]
    return answer


def rows_of(cluster, prediction):
    if "file" not in prediction:
        return pd.DataFrame({name: prediction[name] for name in ("mean", "variance")})
    return pd.read_csv(io.StringIO(cluster.request("GET", f"/v1/datasets/{prediction['file']}/content")))


def assert_within_bounds(cluster, prediction, means, variances):
    rows = rows_of(cluster, prediction)
    for name, expected, unit in ("mean", means, variances.max() ** 0.5), ("variance", variances, variances.max()):
        assert abs(rows[name] - expected).max() <= prediction[f"{name}_error_bound"] + 1e-9 * unit <= 0.02 * unit, name
    return rows


@pytest.fixture(scope="module", params=CASES)
def model(request):
    return case(*CASES[request.param])


def test_the_likelihood_and_its_derivatives_are_the_dense_ones(cluster, model):
    dense, _, fields = model
    gradient, information = dense.score()
    whiten = np.linalg.inv(np.linalg.cholesky(information))
    for options in [*METHODS.values(), {"precision": "double"}]:
        answer = evaluate(cluster, dense, fields | options | {"gradient": True, "nodes": 2})
        assert abs(answer["loglik"] / dense.loglik() - 1) <= answer["error_bound"] + 1e-12 <= 1e-8
        assert answer["logdet"] == pytest.approx(np.linalg.slogdet(dense.sigma)[1], rel=1e-7)
        error = whiten @ ([answer["gradient"][name] for name in dense.parameters] - gradient)
        assert np.linalg.norm(error) <= answer["gradient_error_bound"] + 1e-5 <= 0.3
        estimate = [[answer["information"][a][b] for b in dense.parameters] for a in dense.parameters]
        ratios = np.linalg.eigvalsh(whiten @ estimate @ whiten.T)
        assert 0.7 < ratios.min() and ratios.max() < 1.4
        if dense.mean:
            assert answer["coefficients"]["estimates"] == pytest.approx(dense.coefficients(), rel=1e-5)
            assert answer["coefficients"]["covariance"] == pytest.approx(dense.of_coefficients, rel=1e-5)


@pytest.mark.parametrize("method", METHODS)
def test_new_sites_and_left_out_rows_have_their_levels(cluster, model, method):
    dense, new, fields = model
    fields = fields | METHODS[method]
    for sites in new, new.drop(columns="group", errors="ignore"):
        means, errors = dense.krige(sites)
        stored = cluster.upload(sites.assign(value=0).to_csv(index=False))
        for places in {"predict": sites.to_dict("list")}, {"predict_at": stored}:
            found = evaluate(cluster, dense, fields | places)["prediction"]
            assert_within_bounds(cluster, found, means, np.diag(errors))
    found = evaluate(cluster, dense, fields | {"leave_one_out": True})["prediction"]
    assert_within_bounds(cluster, found, *dense.leave_out(np.arange(len(dense.data))))


@pytest.mark.parametrize("method", METHODS)
def test_the_draws_of_one_level_share_its_effect(cluster, model, method):
    (dense, new, fields), count = model, 1000
    means, errors = dense.krige(new)
    request = fields | METHODS[method] | {"predict": new.to_dict("list"), "draws": count}
    found = evaluate(cluster, dense, request)["prediction"]
    draws = assert_within_bounds(cluster, found, means, np.diag(errors)).filter(like="draw").to_numpy()
    # Without a time, the rows of one site are copies.
    variances, directions = np.linalg.eigh(errors)
    is_free = variances > 1e-9 * variances.max()
    white = (directions[:, is_free] / np.sqrt(variances[is_free])).T @ (draws - means[:, None])
    # A singular value of standard normals strays so far with a chance below 1e-7 (Davidson and Szarek).
    stray = abs(np.linalg.svd(white, compute_uv=False) - np.sqrt(count)).max()
    assert stray < np.sqrt(len(white)) + 6 and "warnings" not in found


def assert_sites_are_left_out(cluster, dense, fields, tolerance):
    """The `tolerance` is in standard errors."""
    found = evaluate(cluster, dense, fields | {"leave_sites_out": True})["prediction"]
    rows, (means, variances) = rows_of(cluster, found), dense.leave_out(dense.data.iloc[:, 0].to_numpy())
    errors = np.column_stack([rows["mean"] - means, rows.variance**0.5 - variances**0.5]) / variances[:, None] ** 0.5
    print("the largest and the typical errors:", abs(errors).max(axis=0), np.mean(errors**2, axis=0) ** 0.5)
    assert abs(errors).max() < tolerance and set(found) == {"file"}


@pytest.mark.parametrize("method", METHODS)
def test_whole_sites_are_left_out_with_their_effects(cluster, model, method):
    assert_sites_are_left_out(cluster, model[0], model[2] | METHODS[method] | {"nodes": 2}, 1e-3)


def with_a_far_site(column, size):
    dense, _, fields = case({"time"}, MEAN, 0.5)
    data = dense.data.copy()
    data.loc[data.x == data.x.iloc[0], column] += size
    return Mixed(data, dense.parameters, MEAN), fields | METHODS["multiscale"] | {"leave_sites_out": True}


def left_out_as_it_is(cluster, dense, fields):
    dataset = cluster.request("POST", "/v1/datasets?missing=none", dense.data.to_csv(index=False).encode())["id"]
    return cluster.evaluate(cluster.new_fit(dataset), dense.parameters, **fields)["prediction"]


@pytest.mark.parametrize("column, size", [("value", 1e3), ("value", 1e8), ("height", 1e5)])
def test_a_site_that_is_far_from_the_others_is_left_out_as_well(cluster, column, size):
    dense, fields = with_a_far_site(column, size)
    found = left_out_as_it_is(cluster, dense, fields)
    rows = rows_of(cluster, found)
    assert "warnings" not in found
    means, variances = dense.leave_out(dense.data.x.to_numpy())
    assert (abs(rows["mean"] - means) / variances**0.5).max() < 0.1 and abs(rows.variance / variances - 1).max() < 0.01


@pytest.mark.parametrize("mean", [None, MEAN])
@pytest.mark.parametrize("features", [{"time"}, {"time", "replicate"}, {"replicate", "noise"}, set()], ids=range(4))
def test_whole_sites_are_left_out_of_a_model_without_effects(cluster, features, mean):
    dense, _, fields = case(features, mean, None)
    assert_sites_are_left_out(cluster, dense, fields, 1e-3)
    assert evaluate(cluster, dense, fields | {"leave_one_out": True})["prediction"]["sites_repeat"]


def test_many_levels_and_more_rows_than_a_regression_can_have(cluster):
    dense, _, fields = case({"time"}, REML, 0.5, sites=150, times=14)
    answer = evaluate(cluster, dense, fields | METHODS["multiscale"])
    assert abs(answer["loglik"] / dense.loglik() - 1) <= answer["error_bound"] + 1e-12 <= 1e-8
    assert_sites_are_left_out(cluster, dense, fields | METHODS["multiscale"], 0.02)


def test_whole_sites_are_left_out_of_a_model_of_logarithms(cluster):
    dense, _, fields = case({"time"}, None, 0.5)
    means, variances = dense.leave_out(dense.data.x.to_numpy())
    dense.data["value"] = np.exp(dense.data.value)
    found = evaluate(cluster, dense, fields | {"leave_sites_out": True, "transform": "log"})["prediction"]
    rows = rows_of(cluster, found)
    assert rows.log_mean.to_numpy() == pytest.approx(means, abs=1e-3)
    assert rows["mean"].to_numpy() == pytest.approx(np.exp(means + variances / 2), rel=0.01)


def test_a_site_that_alone_determines_a_coefficient_is_not_predicted(cluster):
    dense, _, fields = case(*CASES["sites in time"])
    is_alone = (dense.data.x == dense.data.x.iloc[0]).to_numpy()
    dense.data["height"] = 1.0 * is_alone
    rows = rows_of(cluster, evaluate(cluster, dense, fields | {"leave_sites_out": True})["prediction"])
    assert (np.isinf(rows.variance) == is_alone).all()


def fitted(cluster, data, **optimize):
    path = f"/v1/fits/{opened(cluster, data, optimize=optimize)}"
    while (fit := cluster.request("GET", f"{path}?wait=20"))["state"] == "running":
        pass
    assert fit["state"] == "done" and fit["converged"], fit
    return fit


@pytest.mark.parametrize("name", ["sites in time, restricted", "groups", "groups across merged rows", "replicates"])
def test_a_fit_ends_at_the_dense_maximum(cluster, name):
    dense, _, fields = case(*CASES[name])
    fit = fitted(cluster, dense.data, standard_errors=True, fixed={"smoothness": 0.9}, **fields)
    peak = Mixed(dense.data, fit["parameters"], dense.mean)
    free = [list(fit["parameters"]).index(name) for name in fit["uncertainty"]["names"]]
    gradient, information = peak.score()
    errors = np.linalg.inv(information[np.ix_(free, free)])
    assert "effect_variance" in fit["uncertainty"]["names"] and gradient[free] @ errors @ gradient[free] < 0.02
    assert fit["loglik"] == pytest.approx(peak.loglik(), rel=1e-8)
    assert fit["uncertainty"]["standard_errors"] == pytest.approx(np.sqrt(np.diag(errors)), rel=0.15)


def test_effects_that_the_data_lack_end_at_zero_and_real_ones_pass_a_test(cluster):
    dense, _, fields = case(*CASES["groups"])
    asked = fields | {"test": {"effect_variance": 0}, "intervals": ["effect_variance"], "fixed": {"smoothness": 0.9}}
    fit = fitted(cluster, dense.data, **asked)
    without = fitted(cluster, dense.data, fixed=asked["fixed"])
    assert fit["test"]["statistic"] == pytest.approx(2 * (fit["loglik"] - without["loglik"]), abs=0.02)
    assert fit["test"]["mixture"] and fit["test"]["p_value"] < 1e-9
    assert 0 < fit["intervals"][0]["lower"] < fit["parameters"]["effect_variance"] < fit["intervals"][0]["upper"]
    # These groups take turns along the sorted values, so their means differ less than chance would have it.
    fit = fitted(cluster, dense.data.assign(group=dense.data.value.rank() % 8), **asked)
    assert fit["parameters"]["effect_variance"] == 0 and "the data show no effects" in " ".join(fit["warnings"])


def test_only_sites_that_repeat_in_time_get_effects_unasked(cluster):
    def has_effects(features, **further):
        dense, _, fields = case(features, MEAN, None, sites=15, times=8)
        fit = fitted(cluster, dense.data, fixed=dense.parameters, **fields, **further)
        return "effect_variance" in fit["parameters"]

    assert has_effects({"time"}) and has_effects(set(), effects="(site)")
    assert not has_effects({"time"}, effects="none")
    assert not any(map(has_effects, [{"time", "scattered"}, {"replicate"}, set()]))


def test_too_many_sites_are_fitted_without_effects_and_without_errors_of_periods(cluster):
    dense, new, fields = case({"time"}, MEAN, None, sites=510, times=4)
    fit = fitted(cluster, dense.data, fixed=dense.parameters, **fields)
    assert fit["parameters"] == dense.parameters and "`network`" in " ".join(fit["warnings"])
    drawn = fields | {"predict": new.to_dict("list"), "draws": 2}
    assert evaluate(cluster, dense, drawn)["prediction"]["withholds_period_errors"]
    assert "withholds_period_errors" not in evaluate(cluster, dense, drawn | {"effects": "none"})["prediction"]
    dense, _, fields = case({"time"}, MEAN, None, sites=1010, times=4)
    assert "1010 levels" in str(refusal(opened, cluster, dense.data, optimize=fields | {"effects": "(site)"}))
    failed = cluster.evaluate(opened(cluster, dense.data), dense.parameters | {"effect_variance": 1}, **fields)
    assert failed["error"]["code"] == "invalid_input" and "1010 levels" in failed["error"]["message"]


def test_a_fit_whose_effects_take_too_much_memory_says_so(tmp_path):
    dense, _, fields = case({"time"}, None, None, sites=490, times=4)
    with Cluster(1, tmp_path, flags=["--memory", "200MiB"]) as small:
        path = f"/v1/fits/{opened(small, dense.data, optimize=fields | {'fixed': dense.parameters})}"
        while (fit := small.request("GET", f"{path}?wait=20"))["state"] == "running":
            pass
        assert fit["error"]["code"] == "too_large" and "`effects` set to `none`" in fit["error"]["message"]
        fitted(small, dense.data, fixed=dense.parameters, effects="none", **fields)


def test_the_field_and_the_parameter_must_agree(cluster):
    dense, _, fields = case({"group"}, None, None, sites=5, times=4)
    fit, plain = opened(cluster, dense.data), dense.parameters
    assert "`effect_variance` is missing" in str(refusal(cluster.submit, fit, plain, **fields))
    assert "drop one" in str(refusal(cluster.submit, fit, plain | {"effect_variance": 1}, effects="none"))
    assert "at least 0" in str(refusal(cluster.submit, fit, plain | {"effect_variance": -1}, **fields))
    assert "`sensor`" in cluster.evaluate(fit, plain | {"effect_variance": 1}, effects="sensor")["error"]["message"]


@pytest.mark.parametrize("share", [1e5, 1e6])
def test_the_gradient_by_a_huge_variance_of_effects_is_within_its_bound(cluster, share):
    """Its terms cancel to a share of about `1 / share**2`, if they are squared before they are added up."""
    dense, _, fields = case({"group", "scattered"}, REML, share)
    gradient, information = dense.score()
    for options in METHODS.values():
        answer = evaluate(cluster, dense, fields | options | {"gradient": True})
        error = (answer["gradient"]["effect_variance"] - gradient[-1]) / information[-1, -1] ** 0.5
        assert abs(error) <= answer["gradient_error_bound"] + 1e-5 <= 0.01
        estimate = answer["information"]["effect_variance"]["effect_variance"]
        assert estimate == pytest.approx(information[-1, -1], rel=0.05)


@pytest.mark.parametrize("method", METHODS)
def test_a_site_keeps_its_effect_after_a_turn_of_the_longitude_and_a_near_miss_is_told(cluster, method):
    dense, new, fields = case({"time", "sphere"}, MEAN, 0.5)

    def predicted(sites):
        return evaluate(cluster, dense, fields | METHODS[method] | {"predict": sites.to_dict("list")})["prediction"]

    right, turned = predicted(new), predicted(new.assign(lon=new.lon - 360))
    assert "warnings" not in turned
    assert np.allclose(rows_of(cluster, turned), rows_of(cluster, right), rtol=1e-9, atol=0)
    assert predicted(new.assign(lat=new.lat + 1e-5))["warnings"][0].startswith("6 of the new sites are all but at")
