"""Random effects through Python and the shell, which must agree with dense algebra and so with each other."""

import cholla
import numpy as np
import pytest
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
