"""Models of logarithms in Python: by `transform`, and by a formula."""

import cholla
import numpy as np
import pytest
from dense_logs import scores_of
from scipy import stats

POINT = {"variance": 0.4, "range": 0.2, "smoothness": 0.5, "nugget": 0.05}


@pytest.fixture
def skewed(survey):
    return survey[:200].assign(value=np.expm1(survey.value / 2))


def test_a_transform_answers_in_the_units_of_the_value(skewed, connection, tmp_path):
    model = cholla.Model(skewed, "value ~ height", transform="log", cluster=connection)
    by_formula = cholla.Model(skewed, "log(value + 1) ~ height", cluster=connection)
    model.fit(fixed=POINT | {"shift": 1}).save(tmp_path / "fit")
    fit = cholla.load(tmp_path / "fit", cluster=connection)
    assert fit.loglik == pytest.approx(by_formula.loglik(POINT) - np.log1p(skewed.value).sum(), rel=2e-8)
    unshifted = cholla.Model(skewed, "I(value + 1) ~ height", transform="log", cluster=connection)
    assert unshifted.loglik(POINT) == pytest.approx(fit.loglik, rel=2e-8)

    new = model.grid(4).assign(height=[np.nan, *np.linspace(-1, 1, 15)])
    for draws in 0, 400:
        with pytest.warns(cholla.DataWarning):
            found = fit.predict(new, interval="measurement", level=0.9, draws=draws, seed=1)
            logs = by_formula.predict(POINT, new, draws=draws, seed=1)
        np.testing.assert_allclose(found.mean, np.expm1(logs.mean + logs.variance / 2), rtol=1e-3)
        upper = np.expm1(stats.norm.ppf(0.95, logs.mean, np.sqrt(logs.variance + POINT["nugget"])))
        np.testing.assert_allclose(found.to_xarray()["upper"].sortby("y").to_numpy().ravel(), upper, rtol=1e-2)
        np.testing.assert_allclose(found.exceedance(4), logs.exceedance(np.log(5), scale="formula"), atol=1e-3)
        assert (found.exceedance(-2)[1:] == 1).all()
    assert list(found.to_frame())[2:9] == ["mean", "variance", "lower", "upper", "log_mean", "log_variance", "draw1"]
    means = np.expm1(logs.draws[1:]).mean(axis=0)
    region = found.regions(["all"] * 16, limit=np.quantile(means, 0.9)).loc["all"]
    assert list(region) == pytest.approx([means.mean(), means.std(), 0.1], rel=0.03)


@pytest.mark.parametrize("folds", [None, 3])
def test_validation_scores_the_values_themselves(skewed, connection, folds):
    found = cholla.Model(skewed, transform="log", cluster=connection).validate(POINT | {"shift": 1}, folds)
    logs = cholla.Model(skewed, "log(value + 1) ~ 1", cluster=connection).validate(POINT, folds).rows
    law = stats.lognorm(np.sqrt(logs["variance"]), -1, np.exp(logs["mean"]))
    np.testing.assert_allclose(found.rows[["mean", "variance"]].T, law.stats(), rtol=0.01)
    assert dict(found.scores(0.8)) == pytest.approx(scores_of(skewed.value.to_numpy(), law, 0.8), rel=1e-3)


def test_under_a_formulas_own_transform_limits_and_regions_must_say_their_scale(skewed, connection):
    def predicted(response):
        return cholla.Model(skewed, f"{response} ~ 1", cluster=connection).predict(POINT, skewed[:5], draws=10)

    for response in "log(value + 1)", "np.sqrt(value + 1)", "I(value ** 2)", "I(value / (x + 1))":
        found = predicted(response)
        with pytest.raises(cholla.InvalidInput, match='transform="log".*scale="formula"'):
            found.exceedance(40)
        with pytest.raises(cholla.InvalidInput, match="region's mean"):
            found.regions(["all"] * 5)
        assert found.regions(["all"] * 5, scale="formula")["mean"].item() == pytest.approx(found.mean.mean())
    for response in "value", "Q('value')", "I((value - 2 * height) / 1000)":
        assert (predicted(response).exceedance(-1e3) == 1).all()


@pytest.mark.parametrize("transform", [None, "log"])
def test_the_clusters_regions_are_those_of_a_predictions_draws(skewed, connection, transform):
    fit = cholla.Model(skewed, "I(value + 1) ~ height", transform=transform, cluster=connection).fit(fixed=POINT)
    new = fit.model.grid(4).assign(height=np.linspace(-1, 1, 16), town=["b", "a", "a", None] * 4, people=range(16))
    sites = fit.predict(new.dropna(), draws=200, seed=1)
    for labels, weights in ("town", "people"), (new.town[::-1], list(new.people)):
        found = fit.predict_regions(new, labels, weights, limit=3, percentile=100, seed=1)
        expected = sites.regions(new.dropna().town, new.dropna().people, limit=3)
        assert list(found.index) == ["a", "b"] and list(found.sites) == [8, 4]
        np.testing.assert_allclose(found[list(expected)], expected, atol=1e-12)
        assert found.sites_above["b"] == pytest.approx(sites.exceedance(3)[::3].sum())
        assert found.percentile["b"] == pytest.approx(sites.draws[3::3].max(axis=0).mean())
    with pytest.raises(cholla.InvalidInput, match="region's mean"):
        cholla.Model(skewed, "log(value + 1) ~ 1", cluster=connection).predict_regions(POINT, new, "town")
