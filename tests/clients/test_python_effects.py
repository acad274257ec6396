"""Random effects through Python and the shell, which must agree with dense algebra and so with each other."""

import cholla
import numpy as np
import pytest
from cluster import cholla as shell
from cluster import printed
from dense_effects import Mixed
from test_effects import MEAN, case


@pytest.fixture(scope="module")
def panel():
    """With words for labels, some of which only the new sites have."""
    dense, new, _ = case({"time", "group"}, MEAN, 0.5, sites=20, times=8)
    data, new = (rows.assign(group="s" + rows.group.astype(str)) for rows in (dense.data, new))
    return Mixed(data, dense.parameters, MEAN), new


@pytest.mark.parametrize(
    "asked",
    [
        {"value": "value ~ height + (1|group)"},
        {"value": "value ~ ( 1 | `group` ) + height"},
        {"covariates": ["height"], "effects": "group"},
    ],
)
def test_a_formula_and_the_argument_mean_the_same(connection, panel, asked):
    dense, new = panel
    model = cholla.Model(dense.data, covariance="spacetime", cluster=connection, **asked)
    assert model.covariance.names[-1] == "effect_variance"
    assert model.loglik(dense.parameters) == pytest.approx(dense.loglik(), rel=1e-8)
    for sites in new, new.drop(columns="group"):
        found, (means, errors) = model.predict(dense.parameters, sites), dense.krige(sites)
        assert found.mean == pytest.approx(means, rel=1e-6)
        assert found.variance == pytest.approx(np.diag(errors), rel=1e-4)


@pytest.mark.parametrize("terms", ["(height|group)", "(1|group/time)", "(1|group) + (1|time)"])
def test_other_random_terms_are_refused(connection, panel, terms):
    with pytest.raises(cholla.InvalidInput, match="only random term|one column"):
        cholla.Model(panel[0].data, f"value ~ height + {terms}", cluster=connection)


@pytest.mark.filterwarnings("ignore::cholla.FitWarning")
@pytest.mark.parametrize("effects", [None, "group", "none"])
def test_a_saved_fit_keeps_its_effects(connection, panel, tmp_path, effects):
    dense, new = panel
    model = cholla.Model(dense.data, "value ~ height", covariance="spacetime", effects=effects, cluster=connection)
    model.fit(fixed={"smoothness": 0.9}).save(tmp_path / "fit")
    fit = cholla.load(tmp_path / "fit", cluster=connection)
    assert ("effect_variance" in fit.summary()) == (effects != "none")
    data, sites = (rows if effects == "group" else rows.drop(columns="group") for rows in (dense.data, new))
    peak = Mixed(data, fit.parameters._asdict(), MEAN)
    assert [fit.loglik, model.loglik(fit.parameters)] == pytest.approx([peak.loglik()] * 2, rel=1e-8)
    assert fit.predict(new).mean == pytest.approx(peak.krige(sites)[0], rel=1e-6)


def flags_for(dense, path):
    dense.data.to_csv(path, index=False)
    point = ",".join(f"{name}={value}" for name, value in dense.parameters.items())
    return [path, "--covariance", "spacetime", "--covariates", "height", "--with", point, "--nodes", 1]


def test_validation_shows_whole_sites_first(connection, panel, tmp_path):
    dense, _ = panel
    singly, whole = (dense.leave_out(labels) for labels in (np.arange(len(dense.data)), dense.data.x.to_numpy()))
    rmse = [np.sqrt(np.mean((dense.values - means) ** 2)) for means, _ in (singly, whole)]
    model = cholla.Model(dense.data, "value ~ height + (1|group)", covariance="spacetime", cluster=connection)
    found = model.validate(dense.parameters)
    assert [found.scores().rmse, found.by_site.scores().rmse] == pytest.approx(rmse, rel=1e-5)
    assert found.by_site.rows.variance.to_numpy() == pytest.approx(whole[1], rel=1e-5)
    assert repr(found).split()[:2] == ["whole", "sites"]
    folds = model.validate(dense.parameters, 20, groups=dense.data.x)
    assert folds.by_site is None and folds.scores().to_dict() == pytest.approx(found.by_site.scores().to_dict(), 1e-4)

    flags = [*flags_for(dense, tmp_path / "data.csv"), "--effects", "group"]
    scores = printed("validate", *flags)
    assert [scores["rmse"], scores["by_site"]["rmse"]] == pytest.approx(rmse, rel=1e-5)
    assert shell("validate", *flags).stdout.startswith("Left out each whole site")


def test_the_shell_reads_labels_at_new_sites(panel, tmp_path):
    (dense, new), path = panel, tmp_path / "new.csv"
    flags = [*flags_for(dense, tmp_path / "data.csv"), "--effects", "group", "--at", path]
    for sites in new, new.drop(columns="group"):
        sites.to_csv(path, index=False)
        found, (means, errors) = printed("predict", *flags)["prediction"], dense.krige(sites)
        assert found["mean"] == pytest.approx(means, rel=1e-6)
        assert found["variance"] == pytest.approx(np.diag(errors), rel=1e-4)


def test_with_too_many_sites_only_a_mean_at_one_time_has_an_error(connection, tmp_path):
    dense, new, _ = case({"time"}, MEAN, None, sites=510, times=4)
    new = new.assign(region=np.where(new.time == 0, "moment", "period"))
    model = cholla.Model(dense.data, "value ~ height", covariance="spacetime", cluster=connection)
    with pytest.warns(cholla.PredictionWarning, match="`network`"):
        found = model.predict(dense.parameters, new, draws=20).regions(new.region, limit=50)
    assert found.isna().to_numpy().tolist() == [[False, False, False], [False, True, True]]

    new.to_csv(tmp_path / "new.csv", index=False)
    flags = [*flags_for(dense, tmp_path / "data.csv"), "--at", tmp_path / "new.csv", "--regions", "region"]
    moment, period = printed("predict", *flags, "--limit", 50)["regions"]
    assert moment["standard_error"] > 0 and period["standard_error"] is None and "exceedance" not in period
    assert printed("predict", *flags, "--effects", "none")["regions"][1]["standard_error"] > 0
