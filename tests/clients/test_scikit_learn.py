"""Cholla against scikit-learn, converted as docs/parameters.md says. The R package's tests do the same for fields."""

import copy
import pickle
import warnings

import cholla
import numpy as np
import pytest
from cholla.sklearn import ChollaRegressor
from sklearn.base import clone
from sklearn.gaussian_process import GaussianProcessRegressor
from sklearn.gaussian_process.kernels import ConstantKernel, Matern, WhiteKernel
from sklearn.linear_model import LinearRegression
from sklearn.model_selection import KFold, cross_val_score
from sklearn.utils.estimator_checks import check_estimator

POINTS = [
    cholla.Parameters(1.5, 0.2, 0.5, 0.2),
    cholla.Parameters(2, 0.1, 0.8, 0.1),
    cholla.Parameters(1, 0.05, 2.5, 0.3),
]


def regressor(point):
    matern = Matern(point.range * np.sqrt(2 * point.smoothness), nu=point.smoothness)
    return GaussianProcessRegressor(ConstantKernel(point.variance) * matern, alpha=point.nugget, optimizer=None)


def assert_agrees(prediction, mean, variance):
    """Within the stated bounds, give or take scikit-learn's own rounding."""
    assert max(prediction.mean_error_bound, prediction.variance_error_bound) < 1e-2
    np.testing.assert_allclose(prediction.mean, mean, rtol=0, atol=prediction.mean_error_bound + 1e-10)
    np.testing.assert_allclose(prediction.variance, variance, rtol=0, atol=prediction.variance_error_bound + 1e-10)


@pytest.mark.parametrize("precision", ["mixed", "double"])
@pytest.mark.parametrize("point", POINTS)
def test_likelihood_and_kriging(survey, connection, point, precision):
    sites, new = survey[["x", "y"]].values, np.random.default_rng(3).random((50, 2))
    theirs = regressor(point).fit(sites, survey.value)
    ours = cholla.Model.from_arrays(sites, survey.value, intercept=False, precision=precision, cluster=connection)
    assert ours.loglik(point) == pytest.approx(theirs.log_marginal_likelihood_value_, rel=1e-8)
    mean, deviation = theirs.predict(new, return_std=True)
    assert_agrees(ours.predict(point, new, precision=precision), mean, deviation**2)


def test_coefficients_on_the_sphere(survey, connection):
    point = cholla.Parameters(1.5, 900, 1.5, 0.2)
    cells = survey.assign(lon=150 + 29 * survey.x, lat=80 * survey.y - 20).drop(columns=["x", "y"])
    lon, lat = np.radians(cells[["lon", "lat"]].values.T)
    sites = 6371 * np.c_[np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)]
    design = np.c_[np.ones(len(cells)), cells.height, cells.lat]
    # scikit-learn has no mean, but it solves for the columns of one.
    solved = regressor(point).fit(sites, design).alpha_
    covariance = np.linalg.inv(design.T @ solved)
    coefficients = covariance @ solved.T @ cells.value.values
    residual = regressor(point).fit(sites, cells.value - design @ coefficients)

    ours = cholla.Model(cells, covariates=["height", "lat"], cluster=connection).evaluate(point)
    assert ours.loglik == pytest.approx(residual.log_marginal_likelihood_value_, rel=1e-8)
    np.testing.assert_allclose(ours.coefficients.estimates, coefficients, rtol=1e-6)
    np.testing.assert_allclose(ours.coefficients.standard_errors, np.sqrt(np.diag(covariance)), rtol=1e-6)


def test_the_maximum(survey, connection):
    sites, values = survey[["x", "y"]].values, (survey.value - 3 - survey.height + 0.5 * survey.slope).values
    theirs = GaussianProcessRegressor(ConstantKernel() * Matern(0.1, nu=1.5) + WhiteKernel(0.1), alpha=0).fit(
        sites, values
    )
    variance, length_scale, nugget = np.exp(theirs.kernel_.theta)
    ours = cholla.Model.from_arrays(sites, values, intercept=False, cluster=connection).fit(fixed={"smoothness": 1.5})
    assert ours.loglik == pytest.approx(theirs.log_marginal_likelihood_value_, abs=0.01)
    assert ours.parameters == pytest.approx((variance, length_scale / np.sqrt(3), 1.5, nugget), rel=0.03)


def test_the_estimator_keeps_scikit_learns_rules():
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", cholla.FitWarning)
        check_estimator(ChollaRegressor())


def test_the_estimator_is_cross_validated_by_workers(survey, connection):
    ours = ChollaRegressor(["x", "y"], fixed={"smoothness": 0.5}, cluster=connection)
    table, folds = survey[["height", "x", "slope", "y"]], KFold(2)
    kriging = cross_val_score(ours, table, survey.value, cv=folds, n_jobs=2, error_score="raise")
    assert (kriging > cross_val_score(LinearRegression(), table, survey.value, cv=folds) + 0.1).all()
    mean, deviation = ours.fit(table[:300], survey.value[:300]).predict(table[300:], return_std=True)
    assert np.std((survey.value[300:] - mean) / deviation) == pytest.approx(1, abs=0.2)


def test_a_pickle_of_a_fitted_estimator_holds_no_token(survey, connection, cluster):
    sites, ours = survey[["x", "y"]][:100], ChollaRegressor(fixed={"smoothness": 0.5}, cluster=connection)
    assert pickle.loads(pickle.dumps(ours)).cluster.identity == connection.identity
    pickled = pickle.dumps(ours.fit(sites, survey.value[:100]))
    assert cluster.token.encode() not in pickled
    assert ours.cluster is connection and clone(ours).cluster.identity == connection.identity
    assert pickle.loads(pickled).predict(sites[:3]) == pytest.approx(ours.predict(sites[:3]))


def test_a_fitted_estimator_is_never_fitted_again_on_another_cluster(survey, connection):
    sites, values = survey[["x", "y"]][:100], survey.value[:100]
    ours = ChollaRegressor(fixed={"smoothness": 0.5}, cluster=connection).fit(sites, values)
    for twin in copy.copy(ours), copy.deepcopy(ours):
        assert twin.cluster.identity == twin.fit_.model.cluster.identity == connection.identity
        assert twin.predict(sites[:3]) == pytest.approx(ours.predict(sites[:3]))
    unpickled = pickle.loads(pickle.dumps(ours))
    with pytest.raises(cholla.InvalidInput, match="left out its cluster"):
        unpickled.fit(sites, values)
    with pytest.raises(cholla.InvalidInput, match="left out its cluster"):
        clone(pickle.loads(pickle.dumps(unpickled))).fit(sites, values)
    by_default = pickle.loads(pickle.dumps(ours)).set_params(cluster=None)
    assert by_default.fit(sites, values).fit_.loglik == pytest.approx(ours.fit_.loglik)
    assert unpickled.set_params(cluster=connection).fit(sites, values).fit_.loglik == pytest.approx(ours.fit_.loglik)
