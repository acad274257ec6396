"""Rows and sites that cannot be left out of the factor of all the data are dropped, and predicted as new sites."""

import maps
import numpy as np
import pytest
from calibration import IN_TIME, NETWORK, SCENES, Scene, drawn

MODELS = {name: SCENES[name] for name in ("range_noise", "ratio", "replicates", "bivariate", "effects", "nuggets")} | {
    "spacetime": Scene(IN_TIME, "", {"covariance": "spacetime"}, 25, 10),
    "network": Scene(NETWORK, "", {"covariance": "network"}, 25, 10),
}


def left_out(cluster, table, point, **options):
    """The warnings, and the predictions."""
    dataset = cluster.request("POST", "/v1/datasets?missing=none", table.to_csv(index=False).encode())["id"]
    evaluation = cluster.evaluate(cluster.new_fit(dataset), point, **options)
    return evaluation["prediction"].get("warnings", []), maps.rows(cluster, evaluation)


@pytest.mark.parametrize("whole_sites", [False, True], ids=["rows", "sites"])
@pytest.mark.parametrize("name", MODELS)
def test_a_far_covariate_continues_what_nearer_ones_give(cluster, name, whole_sites):
    """A row's mean is linear in its own covariate, and its variance is quadratic."""
    table, options = drawn(np.random.default_rng(0), MODELS[name])
    options |= {"mean": {"covariates": ["height"]}, "leave_one_out": not whole_sites, "leave_sites_out": whole_sites}
    table["group"] = "label " + table.group.astype(str)

    def at(height):
        rows = table.assign(height=np.where(table.index == 1, height, np.sin(table.index)))
        warnings, found = left_out(cluster, rows, MODELS[name].truth, **options)
        assert not warnings
        return found["mean"][1], found["variance"][1]

    near = [-20, 0, 20]
    means, variances = zip(*map(at, near), strict=True)
    for far in 1e3, 1e4, *([1e5] if whole_sites else [3e6, 1e7]), 1e9:
        mean, variance = at(far)
        assert variance == pytest.approx(np.polyval(np.polyfit(near, variances, 2), far), rel=0.01), far
        assert abs(mean - np.polyval(np.polyfit(near, means, 1), far)) < 0.01 * variance**0.5, far


def test_a_wild_value_that_moves_more_sites_than_are_held_out_is_announced(cluster):
    table, options = drawn(np.random.default_rng(0), Scene(SCENES["range"].truth, "", {}, 230))
    table.loc[0, "value"] = 1e12
    warnings, _ = left_out(cluster, table, SCENES["range"].truth, leave_sites_out=True, **options)
    assert "may have moved the predictions" in warnings[0]


def test_a_site_that_is_not_reached_has_no_prediction_and_is_counted(cluster):
    table, options = drawn(np.random.default_rng(0), Scene(SCENES["range"].truth, "", {}, 230))
    table.loc[229, "value"] = 1e12
    warnings, found = left_out(cluster, table, SCENES["range"].truth, leave_sites_out=True, **options)
    lacking = np.isinf(found["variance"]).sum()
    assert lacking == 30 and warnings[1].startswith("30 sites have no prediction") and abs(found["mean"][229]) < 5
