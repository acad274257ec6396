"""The Python package, on real clusters."""

import json
import os
import pickle
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cholla
import numpy as np
import pandas as pd
import pytest
from cluster import wait_until
from scipy.optimize import minimize

POINT = cholla.Parameters(1.5, 0.2, 0.5, 0.2)


@pytest.fixture(scope="module")
def model(survey, connection):
    return cholla.Model(survey, covariates=["height", "slope"], cluster=connection)


@pytest.fixture(scope="module")
def fit(model):
    return model.fit(fixed={"smoothness": 0.5})


def test_frames_arrays_and_files_give_the_same_bits(survey, model, connection, tmp_path):
    survey.to_csv(tmp_path / "survey.csv.gz", index=False)
    # Covariates may bear the names that the cluster gives to other things.
    renamed = survey.set_axis(["east", "north", "z", "value", "ozone"], axis=1)
    models = [
        cholla.Model(tmp_path / "survey.csv.gz", covariates=["height", "slope"], cluster=connection),
        cholla.Model(renamed, "ozone", coordinates=["east", "north"], covariates=["z", "value"], cluster=connection),
        cholla.Model.from_arrays(
            survey[["x", "y"]].values, survey.value, survey[["height", "slope"]], cluster=connection
        ),
    ]
    assert [other.loglik(POINT._asdict()) for other in models] == [model.loglik(np.array(POINT))] * 3
    from_arrays = models[2].predict(POINT, [[0.1, 0.2]], [[1, 2]])
    assert from_arrays.mean == model.predict(POINT, {"x": [0.1], "y": [0.2], "slope": [2], "height": [1]}).mean


def test_a_file_of_small_numbers_loses_no_digit(survey, connection, tmp_path):
    small = survey.assign(value=survey.value / 10_000)
    small.to_csv(tmp_path / "small.csv", index=False)
    from_frame, from_file = (cholla.Model(data, cluster=connection) for data in (small, tmp_path / "small.csv"))
    assert from_file.evaluate(POINT).quadratic == from_frame.evaluate(POINT).quadratic


def test_batches_and_threads_keep_their_order(model):
    points = [POINT._replace(range=scale) for scale in np.linspace(-0.02, 0.5, 40)]
    batch = model.logliks(points)
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(model.loglik, points)) == list(batch)
    assert np.isneginf(batch[:2]).all() and len(set(batch[2:])) == 38


def test_worker_processes_get_their_own_answers(run):
    session = """if True:
        import cholla, multiprocessing
        model = cholla.Model.from_arrays([[0, 0], [0, 1], [1, 0]], [1, 2, 4], intercept=False)
        points = [[variance, 1, 1, 1] for variance in range(1, 25)]
        alone = list(model.logliks(points))
        def inherited(point):
            return model.loglik(point)
        with multiprocessing.get_context("fork").Pool(3) as pool:
            assert pool.map(inherited, points) == pool.map(model.loglik, points) == alone
    """
    run(sys.executable, "-c", session, PYTHONPATH="clients/python/src")


def test_worker_processes_evaluate_in_their_parents_fit(run):
    """Otherwise the differences that scipy's `workers` takes are noise."""
    session = """if True:
        import cholla, multiprocessing
        make = lambda: cholla.Model.from_arrays([[0, 0], [0, 1], [1, 0]], [1, 2, 4], intercept=False)
        forked, spawned, points = make(), make(), [[variance, 1, 1, 1] for variance in range(2, 6)]
        def inherited(point):
            return forked.loglik(point)
        for start, model, work in ("fork", forked, inherited), ("spawn", spawned, spawned.loglik):
            with multiprocessing.get_context(start).Pool(2) as pool:
                model.loglik([1, 1, 1, 1])
                pool.map(work, points)
        fits = [it["id"] for it in forked.cluster.request("GET", "/v1/fits")["fits"]]
        assert [len(forked.cluster.request("GET", f"/v1/fits/{it}/evaluations")["evaluations"]) for it in fits] == [5, 5]
    """
    run(sys.executable, "-c", session, PYTHONPATH="clients/python/src")


def test_scipy_finds_the_same_maximum(model, fit):
    def objective(logs):
        variance, scale, nugget = np.exp(logs)
        return model.negative_loglik([variance, scale, 0.5, nugget])

    found = minimize(objective, np.log([1, 0.1, 0.1]), method="L-BFGS-B", options={"eps": 1e-4, "ftol": 1e-7})
    assert -found.fun == pytest.approx(fit.loglik, abs=0.01)


def test_the_bounds_hold_the_peak_of_sites_in_distant_towns(survey, connection):
    towns = cholla.Model(survey.assign(x=survey.x + 3000 * (survey.y > 0.5)), covariates=["height", "slope"], cluster=connection)
    peak = towns.fit(fixed={"smoothness": 0.5})
    found = minimize(towns.negative_loglik_and_gradient, POINT, jac=True, bounds=towns.covariance.bounds)
    assert -found.fun > peak.loglik - 0.01


def test_a_fit_is_summarized_and_drawn(model, fit):
    assert fit.converged and fit.aic == pytest.approx(2 * 6 - 2 * fit.loglik)
    assert list(fit.uncertainty.covariance) == ["variance", "range", "nugget"]
    assert (abs(fit.coefficients.estimates - [3, 1, -0.5]) < 4 * fit.coefficients.standard_errors).all()
    assert all(word in fit.summary() for word in ["600 sites", "nugget", "slope", "AIC"])
    assert len(fit.history()) == fit.evaluations
    assert fit.plot_convergence().lines and model.plot().collections
    assert model.wait(fit.id).parameters == fit.parameters


def test_a_large_grid_keeps_its_order(model, fit):
    grid = model.grid((70, 60)).assign(height=0, slope=1)
    whole, some = fit.predict(grid), fit.predict(grid.iloc[[0, 4095, 4096, 4199]])
    error = whole.mean_error_bound + some.mean_error_bound
    np.testing.assert_allclose(whole.to_frame().loc[some.sites.index, "mean"], some.mean, rtol=0, atol=error)
    assert whole.plot("sd").collections[0].get_array().shape == (60, 70)


def dense(sites):
    points = sites[["x", "y"]].to_numpy()
    return POINT.variance * np.exp(-np.linalg.norm(points[:, None] - points, axis=2) / POINT.range)


def test_covariates_may_have_the_names_that_the_client_gives_to_other_columns(survey, connection):
    table, names = survey.assign(error=0.1, tilt=survey["x"]), {"height": "(noise)", "slope": "(x)", "tilt": "x"}
    plain = cholla.Model(table, covariates=list(names), noise="error", cluster=connection)
    renamed = table.drop(columns="tilt").rename(columns=names)
    awkward = cholla.Model(renamed, covariates=list(names.values()), noise="error", cluster=connection)
    assert awkward.loglik(POINT) == pytest.approx(plain.loglik(POINT), rel=2e-8)


def test_folds_do_not_take_a_covariate_for_the_noise(survey, connection):
    def variances(name):
        model = cholla.Model(survey.rename(columns={"height": name}), covariates=[name], cluster=connection)
        return model.validate(POINT, 2).rows["variance"]

    np.testing.assert_allclose(variances("(noise)"), variances("height"), rtol=1e-3)


def test_a_third_coordinate_is_told_from_the_residual(survey, connection):
    found = cholla.Model(survey.assign(z=survey["slope"]), cluster=connection).validate(POINT)
    assert found.rows["(z)"].equals(survey["slope"].rename("(z)"))
    assert found.scores()["mean_squared_z"] == pytest.approx(np.mean(found.rows["z"] ** 2))


def test_validation_matches_the_dense_solution(survey, connection):
    model = cholla.Model(survey, intercept=False, cluster=connection)
    inverse = np.linalg.inv(dense(survey) + POINT.nugget * np.eye(len(survey)))
    x, found = inverse @ survey["value"].to_numpy(), model.validate(POINT)
    np.testing.assert_allclose(found.rows["z"], x / np.sqrt(np.diag(inverse)), atol=1e-6)
    assert found.scores()["rmse"] == pytest.approx(np.sqrt(np.mean((x / np.diag(inverse)) ** 2)))
    assert found.outliers(1).index[0] == found.rows["z"].abs().idxmax() and found.plot().collections
    rows = model.validate(POINT, blocks=0.5).rows
    held = (rows["fold"] == 2).to_numpy()
    assert rows["fold"].nunique() == 4 and np.ptp(rows["x"][held]) < 0.5
    covariance = np.linalg.inv(inverse[held][:, held])
    np.testing.assert_allclose(rows["z"][held], covariance @ x[held] / np.sqrt(np.diag(covariance)), rtol=1e-3)
    assert model.validate(POINT, 2, groups=np.arange(len(survey)) % 3).rows["fold"][::3].nunique() == 1


def test_draws_give_a_region_its_standard_error(survey, connection):
    model, n = cholla.Model(survey, intercept=False, cluster=connection), len(survey)
    grid = model.grid(5)
    found, joint = model.predict(POINT, grid, draws=1000, seed=1), dense(pd.concat([survey, grid]))
    covariance = joint[n:, n:] - joint[n:, :n] @ np.linalg.solve(joint[:n, :n] + POINT.nugget * np.eye(n), joint[:n, n:])
    region = found.regions(["west"] * 10 + [None] * 15, limit=3).loc["west"]
    assert region["mean"] == pytest.approx(found.mean[:10].mean()) and list(found.to_frame())[-1] == "draw1000"
    assert region["standard_error"] == pytest.approx(np.sqrt(covariance[:10, :10].mean()), rel=0.12)
    np.testing.assert_allclose(found.exceedance(3), (found.draws > 3).mean(axis=1), atol=0.08)
    with pytest.raises(cholla.InvalidInput, match="'b' is empty"):
        found.regions(["a"] * 24 + ["b"], [1] * 24 + [0])


def test_errors_are_typed(survey, model, fit, cluster, connection):
    twice = cholla.Model(survey.iloc[[0, 1, 2, 2]], intercept=False, cluster=connection)
    assert twice.loglik(POINT._replace(nugget=0)) == -np.inf
    for kind, words, call in [
        (cholla.NotPositiveDefinite, "nugget", lambda: twice.evaluate(POINT._replace(nugget=0))),
        (cholla.InvalidInput, "smoothness", lambda: model.evaluate(POINT._replace(smoothness=11))),
        (cholla.InvalidInput, "in order", lambda: model.loglik([1, 2])),
        (cholla.InvalidInput, "index 7", lambda: cholla.Model(survey.assign(value=survey.value.drop(7)))),
        (cholla.InvalidInput, "'height'", lambda: fit.predict(model.grid(2))),
        (cholla.InvalidInput, "this model", lambda: twice.wait(fit.id)),
        (cholla.NotFound, None, lambda: model.wait("99999")),
        (cholla.Unauthorized, None, lambda: cholla.Cluster(cluster.urls, "wrong")),
        (cholla.Unavailable, "127.0.0.1:1", lambda: cholla.Cluster("127.0.0.1:1", "token", patience=0)),
    ]:
        with pytest.raises(kind, match=words):
            call()


def test_an_interrupt_cancels_the_fit(connection):
    rng = np.random.default_rng(2)
    slow = cholla.Model.from_arrays(rng.random((8000, 2)), rng.normal(size=8000), precision="double", cluster=connection)

    def fits():
        return [fit for fit in connection.request("GET", "/v1/fits")["fits"] if fit["dataset"] == slow.dataset]

    def interrupt():
        wait_until(lambda: any(fit["evaluations"] for fit in fits()), "the first evaluation")
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

    previous = signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Thread(target=interrupt).start()
    with pytest.raises(KeyboardInterrupt):
        slow.fit()
    signal.signal(signal.SIGINT, previous)
    wait_until(lambda: fits()[0]["state"] == "cancelled", "the cancellation")


def test_predictions_and_validations_leave_nothing_on_the_cluster(connection):
    rng, point = np.random.default_rng(3), [1, 0.2, 0.5, 0.1]
    model = cholla.Model.from_arrays(rng.random((60, 2)), rng.normal(size=60), cluster=connection)

    def kept():
        return [[it["id"] for it in connection.request("GET", f"/v1/{kind}")[kind]] for kind in ("datasets", "fits")]

    before = kept()
    model.predict(point, rng.random((5000, 2)))
    model.validate(point)
    model.validate(point, folds=3)
    assert kept() == before


def test_the_types_check(run, tmp_path):
    pytest.importorskip("mypy")
    run(sys.executable, "-m", "mypy", "--strict", f"--cache-dir={tmp_path}", "clients/python/src")


def test_the_wheel_brings_its_program_and_a_killed_session_leaves_nothing(run, tmp_path, monkeypatch):
    pytest.importorskip("maturin")
    monkeypatch.delenv("CHOLLA_BIN")
    prefix, scratch = tmp_path / "prefix", tmp_path / "scratch"
    scratch.mkdir()
    flags = ["--no-build-isolation", "--no-deps", "--ignore-installed", f"--prefix={prefix}"]
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    run(sys.executable, "-m", "pip", "install", *flags, "./clients/python", PATH=path)
    session = """if True:
        import cholla, json, os
        model = cholla.Model.from_arrays([[0, 0], [0, 1], [1, 0]], [1, 2, 4], intercept=False)
        print(json.dumps([cholla.__file__, model.loglik([1, 1, 1, 1]), os.listdir(os.environ["TMPDIR"])]), flush=True)
        os._exit(0)
    """
    [packages] = prefix.glob("lib*/python*/site-packages")
    source, loglik, files = json.loads(run(sys.executable, "-c", session, PYTHONPATH=packages, TMPDIR=scratch, PATH=""))
    assert Path(source).is_relative_to(prefix) and np.isfinite(loglik) and files
    # The folder goes only once every node has.
    wait_until(lambda: not any(scratch.iterdir()), "the cluster to vanish")


def test_either_product_can_be_asked_for(survey, fit, connection):
    for product in "every_entry", "far_field":
        options = {"method": "multiscale", "product": product, "cluster": connection}
        evaluation = cholla.Model(survey, covariates=["height", "slope"], **options).evaluate(fit.parameters)
        assert evaluation.report["product"] == product and evaluation.loglik == pytest.approx(fit.loglik, rel=2e-8)


def test_either_method_gives_the_same_fit_which_predicts_after_it_is_deleted(survey, fit, connection):
    model = cholla.Model(survey, covariates=["height", "slope"], method="multiscale", cluster=connection)
    evaluation = model.evaluate(fit.parameters)
    assert evaluation.report["method"] == "multiscale" and evaluation.loglik == pytest.approx(fit.loglik, rel=2e-8)
    other = model.fit(fixed={"smoothness": 0.5})
    assert other.loglik == pytest.approx(fit.loglik, abs=0.01)
    assert connection.request("GET", f"/v1/fits/{other.id}/evaluations/0")["report"]["method"] == "multiscale"
    other.delete()
    with pytest.raises(cholla.ChollaError, match="fit"):
        other.history()
    assert other.predict(survey[:3]).mean == pytest.approx(fit.predict(survey[:3]).mean, abs=0.01)


def test_the_cluster_names_the_parameters(survey, connection):
    covariance = cholla.Model(survey, cluster=connection).covariance
    assert covariance.names == POINT._fields
    assert covariance.allows(POINT._replace(nugget=0)) and not covariance.allows(POINT._replace(smoothness=0))
    assert covariance.parameters(dict(reversed(POINT._asdict().items()))) == POINT
    other = cholla.Parameters(variance=1, range=2, power=1.5, nugget=0)
    assert pickle.loads(pickle.dumps(other)).power == 1.5
    with pytest.raises(cholla.InvalidInput, match="smoothness and nugget"):
        covariance.parameters(other)
    with pytest.raises(cholla.InvalidInput, match="choose one of matern"):
        cholla.Model(survey, covariance="unheard of", cluster=connection)


def test_scipy_climbs_by_the_gradient_to_the_fits_maximum(survey, connection):
    model = cholla.Model(survey, covariates=["height", "slope"], cluster=connection)
    fit = model.fit(intervals=["range", "nugget"], test={"smoothness": 2.5})

    def in_logs(x):
        value, gradient = model.negative_loglik_and_gradient(np.exp(x))
        return value, gradient * np.exp(x)

    assert -minimize(in_logs, np.log(POINT), jac=True, method="L-BFGS-B").fun == pytest.approx(fit.loglik, abs=0.01)
    assert model.negative_loglik_and_gradient(POINT._replace(range=-1))[0] == np.inf
    points = np.array([POINT, POINT._replace(range=-1), fit.parameters])
    values, gradients = model.negative_loglik_and_gradient(points)
    assert values == pytest.approx(model.negative_loglik(points), rel=2e-8) and values[1] == np.inf
    assert gradients[0] == pytest.approx(model.negative_loglik_and_gradient(POINT)[1]) and not gradients[1].any()
    information = model.evaluate(fit.parameters, gradient=True).information
    assert np.sqrt(np.linalg.inv(information).diagonal()) == pytest.approx(fit.uncertainty.standard_errors, rel=0.2)

    for name, side in [("range", "lower"), ("nugget", "lower"), ("nugget", "upper")]:
        assert 2 * (fit.loglik - model.fit(fixed={name: fit.intervals.loc[name, side]}).loglik) == pytest.approx(3.841, abs=0.05)
    for end in model.fit(intervals=["range"], level=0.5).intervals.loc["range", ["lower", "upper"]]:
        assert 2 * (fit.loglik - model.fit(fixed={"range": end}).loglik) == pytest.approx(0.455, abs=0.03)
    # The intercept absorbs a field of long range. The restricted likelihood hardly falls there, so the upper end is far out, if anywhere.
    restricted = cholla.Model(survey, covariates=["height", "slope"], reml=True, cluster=connection)
    peak, far = (restricted.evaluate(it.parameters).loglik for it in (fit, model.fit(fixed={"range": 100})))
    assert 2 * (peak - far) < 3.841 and not fit.intervals.loc["range", "upper"] < 100
    assert fit.test.loglik == pytest.approx(model.fit(fixed=fit.test.hypothesis).loglik, abs=0.01)
    assert all(words in fit.summary() for words in ("expected information", "Profile likelihood", "p_value"))
