"""Likelihood-ratio tests where the null distribution is not the plain chi-squared. `bench/size.py` measures their sizes."""

import json

import numpy as np
import pandas as pd
import pytest
from cluster import cholla, printed
from scipy import optimize, stats

SITES = 200
ANISOTROPIC = ["--covariance", "anisotropic", "--fix", "smoothness=0.5", "--no-intercept", "--threads", 1]


def correlation(sites, reach, ratio=1, angle=0):
    turned = (sites[:, 0] + 1j * sites[:, 1]) * np.exp(-1j * np.radians(angle))
    placed = np.c_[turned.real, turned.imag / ratio, sites[:, 2:]]
    return np.exp(-np.linalg.norm(placed[:, None] - placed, axis=2) / reach)


def draw(folder, axes="xy", **shape):
    rng = np.random.default_rng(3)
    sites = rng.random((SITES, len(axes)))
    values = np.linalg.cholesky(correlation(sites, 0.2, **shape) + 0.05 * np.eye(SITES)) @ rng.normal(size=SITES)
    pd.DataFrame(sites, columns=list(axes)).assign(value=values).to_csv(folder / "data.csv", index=False)
    return folder / "data.csv", sites, values


def dense_maximum(sites, values, start):
    """Over the logarithms of range and nugget, and of the ratio with the angle in radians if `start` has four numbers."""

    def deviance(x):
        shape = {"ratio": np.exp(x[2]), "angle": np.degrees(x[3])} if len(x) > 2 else {}
        matrix = correlation(sites, np.exp(x[0]), **shape) + np.exp(x[1]) * np.eye(SITES)
        return np.linalg.slogdet(matrix)[1] + SITES * np.log(values @ np.linalg.solve(matrix, values))

    return -optimize.minimize(deviance, start).fun / 2


@pytest.mark.parametrize("start", [[], ["--start", "ratio=1"]])
def test_isotropy_has_two_degrees_of_freedom(tmp_path, start):
    data, sites, values = draw(tmp_path)
    fit = printed("fit", data, *ANISOTROPIC, *start, "--test", "ratio=1", "--intervals", "ratio,angle")
    gain = dense_maximum(sites, values, [-1.6, -3, -0.2, 1]) - dense_maximum(sites, values, [-1.6, -3])
    assert fit["test"]["p_value"] == pytest.approx(np.exp(-gain), rel=0.02)
    assert fit["test"]["degrees_of_freedom"] == 2 and not fit["test"]["conservative"]
    ratio, angle = fit["intervals"]
    assert ratio["lower"] < ratio["upper"] == 1 and angle["lower"] is angle["upper"] is None


@pytest.mark.parametrize(
    "axes, flags, degrees, mixture, conservative",
    [
        ("xy", "--test ratio=1,angle=20", 2, False, False),
        ("xy", "--test ratio=1 --fix angle=20", 1, True, False),
        ("xy", "--test ratio=1 --fix range=0.2", 2, False, True),
        ("xyz", "--test ratio=1", 2, False, True),
        ("xy", "--test ratio=0.95", 2, False, True),
        ("xy", "--test ratio=0.2", 1, False, False),
        ("xy", "--test ratio=1,nugget=0", 3, True, False),
        ("xy", "--test ratio=1,nugget=0 --fix angle=20", 2, True, True),
    ],
)
def test_the_null_distribution_follows_the_hypothesis(tmp_path, axes, flags, degrees, mixture, conservative):
    test = printed("fit", draw(tmp_path, axes)[0], *ANISOTROPIC, *flags.split())["test"]
    assert (test["degrees_of_freedom"], test["mixture"], test["conservative"]) == (degrees, mixture, conservative)
    tails = [stats.chi2.sf(test["statistic"], it) if it else test["statistic"] == 0 for it in (degrees, degrees - mixture)]
    assert test["p_value"] == pytest.approx(np.mean(tails))


def test_a_nugget_that_the_hypothesis_drives_to_zero_is_a_degree_of_freedom(tmp_path):
    fit = printed("fit", draw(tmp_path)[0], "--test", "smoothness=0.2")
    test = fit["test"]
    assert test["parameters"]["nugget"] < 1e-6 < fit["parameters"]["nugget"]
    assert test["conservative"] and test["p_value"] == pytest.approx(stats.chi2.sf(test["statistic"], 2))


def test_an_interval_of_the_smoothness_counts_that_degree_too(tmp_path):
    fit = printed("fit", data := draw(tmp_path)[0], "--no-intercept", "--intervals", "smoothness")
    test = printed("fit", data, "--no-intercept", "--test", f"smoothness={fit['intervals'][0]['lower']}")["test"]
    assert test["degrees_of_freedom"] == 2 and test["p_value"] == pytest.approx(0.05, abs=0.003)


def test_a_bound_is_shown_as_one(tmp_path):
    shown = cholla("fit", draw(tmp_path, "xyz")[0], *ANISOTROPIC, "--test", "ratio=1").stdout
    assert "p <= " in shown and "conservative" in shown


def test_a_hypothesis_that_needs_a_range_below_the_search_is_warned_of(tmp_path):
    """Without a nugget, only a tiny range explains why a few close twins differ."""
    table = pd.read_csv(data := draw(tmp_path)[0])
    twins = table[:20] + np.random.default_rng(1).normal(size=(20, 3)) * [3e-4, 3e-4, 1]
    pd.concat([table, twins]).to_csv(data, index=False)
    fit = printed("fit", data, "--fix", "smoothness=2.5", "--test", "nugget=0")
    assert any("p-value may be too small" in warning for warning in fit["warnings"])


def test_the_interval_of_an_angle_holds_its_estimate(tmp_path):
    fit = printed("fit", draw(tmp_path, ratio=0.3, angle=0)[0], *ANISOTROPIC, "--intervals", "angle")
    [angle] = fit["intervals"]
    assert angle["lower"] < fit["parameters"]["angle"] < angle["upper"] < angle["lower"] + 45


def test_the_lower_end_of_a_range_is_found_at_isotropy(tmp_path):
    """Any ratio below 1 lengthens the longest range, so the search for that end comes to a sharp tip."""
    fit = printed("fit", data := draw(tmp_path)[0], *ANISOTROPIC, "--intervals", "range")
    lower = fit["intervals"][0]["lower"]
    assert lower, fit["warnings"]
    held = printed("fit", data, *ANISOTROPIC[:2], "--no-intercept", "--fix", f"smoothness=0.5,range={lower}")
    assert fit["loglik"] - held["loglik"] == pytest.approx(1.92, abs=0.05)


def test_a_field_without_variance_has_no_p_value_unless_its_other_parameters_are_fixed(tmp_path):
    data = draw(tmp_path)[0]
    for flags, words in [
        ("--covariance nested --test variance2=0", "fix range2, smoothness2"),
        ("--covariance nested --test variance2=1e-100 --fix smoothness2=1.5", "fix range2 at"),
        ("--test variance=1e-30", "fix range, smoothness"),
        ("--test range=1e-9", "no known distribution"),
        ("--covariance anisotropic --fix ratio=1 --test angle=30", "means nothing"),
    ]:
        assert words in json.loads(cholla("fit", data, *flags.split(), "--json").stdout)["error"]["message"]
    fit = printed("fit", data, *"--covariance nested --fix smoothness=0.5,range2=0.5,smoothness2=1.5 --test variance2=0".split())
    assert fit["test"]["mixture"] and fit["test"]["conservative"]
    assert fit["test"]["loglik"] == pytest.approx(printed("fit", data, "--fix", "smoothness=0.5")["loglik"], abs=0.01)


def test_a_maximum_at_isotropy_itself_is_found(tmp_path):
    """The range is fixed too short, and any ratio below 1 shortens it further. So the likelihood has a sharp tip at 1."""
    fit = printed("fit", draw(tmp_path)[0], *ANISOTROPIC, "--fix", "variance=1,range=0.1", "--test", "ratio=1")
    assert fit["converged"] and fit["parameters"]["ratio"] > 0.99
    assert fit["loglik"] == pytest.approx(fit["test"]["loglik"], abs=0.005)
