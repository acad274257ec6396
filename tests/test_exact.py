"""The yardstick itself, against mpmath at 60 digits, and its Fourier transform against its dense solution."""

import cases
import exact
import mpmath
import numpy as np
import pytest
from exact.fourier import Factor, Rings, RingSolution

LONG_DOUBLE = 1e-18


@pytest.fixture(autouse=True)
def sixty_digits():
    with mpmath.workdps(60):
        yield


def covariance(a, b, geographic, parameters):
    def place(site):
        if not geographic:
            return mpmath.matrix(site.tolist())
        lon, lat = (mpmath.mpf(angle) / 180 for angle in site)
        return 6371 * mpmath.matrix([mpmath.cospi(lat) * mpmath.cospi(lon), mpmath.cospi(lat) * mpmath.sinpi(lon), mpmath.sinpi(lat)])

    def entry(here, there):
        x, nu = mpmath.norm(here - there) / parameters["range"], mpmath.mpf(parameters["smoothness"])
        return parameters["variance"] * (2 ** (1 - nu) / mpmath.gamma(nu) * x**nu * mpmath.besselk(nu, x) if x else mpmath.mpf(1))

    return mpmath.matrix([[entry(place(here), place(there)) for there in b] for here in a])


def assert_same(found, expected, scale=0):
    for a, b in zip(np.ravel(found), expected, strict=True):
        assert abs(mpmath.mpf(np.format_float_scientific(a, 25, unique=False)) - b) <= LONG_DOUBLE * (abs(b) + scale)


@pytest.mark.parametrize("layout", ["uniform", "cube", "region"])
@pytest.mark.parametrize("smoothness, reach, nugget", [(0.05, 1e9, 1e-9), (0.5, 0.01, 1), (1.37, 100, 1e-10), (9.9, 0.03, 1e-6)])
def test_a_model_with_a_mean_agrees_with_the_textbook_formulas(layout, smoothness, reach, nugget):
    n, rng = 19, np.random.default_rng(1)
    axes, points, size = cases.scatter(layout, n + 2, rng)
    points[[3, 4, n]], points[5] = points[0], points[1] * (1 + 1e-9)
    geographic, values, terms = axes[0] == "lon", rng.normal(size=n), np.column_stack([np.ones(n + 2), rng.normal(9, 1, n + 2)])
    parameters = {"variance": 1.3, "range": size * reach, "smoothness": smoothness, "nugget": nugget}
    found, restricted = (exact.Solution(points[:n], geographic, values, parameters, terms[:n], reml, points[n:], terms[n:]) for reml in (False, True))

    whole = covariance(points, points[:n], geographic, parameters)
    sigma, cross = whole[:n, :] + nugget * mpmath.eye(n), whole[n:, :]
    x, new_x, v = mpmath.matrix(terms[:n].tolist()), mpmath.matrix(terms[n:].tolist()), mpmath.matrix(values.tolist())
    inverse = sigma**-1
    spread = (x.T * inverse * x) ** -1
    estimates = spread * x.T * inverse * v
    residual, doubt = v - x * estimates, new_x - cross * inverse * x
    deviance = mpmath.log(mpmath.det(2 * mpmath.pi * sigma)) + (residual.T * inverse * residual)[0]
    variances = doubt * spread * doubt.T - cross * inverse * cross.T
    assert_same(found.loglik, [-deviance / 2])
    assert_same(restricted.loglik, [-(deviance - mpmath.log(mpmath.det(2 * mpmath.pi * spread * x.T * x))) / 2])
    assert_same(found.estimates, estimates, scale=1)
    assert_same(found.covariance, spread)
    assert_same(found.means, new_x * estimates + cross * inverse * residual, scale=1)
    assert_same(found.variances, [parameters["variance"] + variances[k, k] for k in range(2)])


def test_an_ill_conditioned_line_agrees_with_its_closed_form():
    """With smoothness 1/2 and no nugget, sites on a line are a Markov chain. Double precision gets about four digits of this one."""
    rng = np.random.default_rng(2)
    line, values = np.arange(700) + 0.5 * rng.random(700), rng.normal(size=700)
    parameters = {"variance": 1.0, "range": 1e10, "smoothness": 0.5, "nugget": 0.0}
    deviance = mpmath.log(2 * mpmath.pi) + mpmath.mpf(values[0]) ** 2
    for k in range(1, 700):
        kept = mpmath.exp((mpmath.mpf(line[k - 1]) - line[k]) / parameters["range"])
        deviance += mpmath.log(2 * mpmath.pi * (1 - kept**2)) + (values[k] - kept * values[k - 1]) ** 2 / (1 - kept**2)
    assert_same(exact.Solution(line[:, None], False, values, parameters).loglik, [-deviance / 2])


def test_a_singular_matrix_has_no_answer():
    parameters = {"variance": 1.0, "range": 1.0, "smoothness": 0.1, "nugget": 0.0}
    assert np.isnan(exact.Solution(np.array([[180.0, 5], [-180, 5]]), True, np.ones(2), parameters).loglik)


@pytest.mark.parametrize("reml", [False, True])
@pytest.mark.parametrize(
    ("rings", "reach"),
    [
        (Rings.concentric([0.1, 0.3, 0.3, 0.35, 0.8, 1], 50), 0.4),
        (Rings.concentric([0.5, 0.5, 1, 1], 64, heights=[0, 0.01, 0, -0.3]), 2),
        (Rings.grid([-89, -60, -3, 0, 0.5, 70], 48), 3000),
    ],
    ids=["plane", "space", "sphere"],
)
def test_the_fourier_transform_agrees_with_the_dense_solution(rings, reach, reml):
    rng, parameters = np.random.default_rng(3), {"variance": 1.3, "range": reach, "smoothness": 1.2, "nugget": 1e-3}
    factor, n = Factor(rings, parameters), len(rings.coordinates)
    values, terms = factor.draw(rng) + 5, np.column_stack([np.ones(n + 3), rng.normal(9, 1, n + 3)])
    question = terms[:n], reml, 0.99 * rings.coordinates[[0, 100, -1]], terms[n:]
    found, dense = RingSolution(factor, values, *question), exact.Solution(rings.coordinates, rings.geographic, values, parameters, *question)
    assert abs(found.loglik / dense.loglik - 1) <= min(found.own_error, 1e-13) and found.own_error < 1e-12
    for name in "estimates", "covariance", "means", "variances":
        assert abs(getattr(found, name) - getattr(dense, name)).max() < 1e-13, name
    assert abs((factor.whiten([values - 5]) ** 2).sum() - n) < 4 * np.sqrt(2 * n), "the draw does not follow the model"
