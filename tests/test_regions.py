"""Regions that the cluster reduces, and grids with a time and covariates."""

import io

import numpy as np
import pandas as pd
import pytest
import test_logs
from cluster import as_flags, cholla, refusal
from dense_logs import DenseLogs
from test_logs import POINT, SHIFTED, TERMS, evaluate, mean_of, rows_of, scattered

shell = test_logs.shell


def test_each_figure_of_a_region_is_that_of_exact_draws(cluster):
    data, new, limit = scattered(6, 150), scattered(7, 60).drop(columns="value"), 20
    new = new.assign(town=10 * (4 * new.x).astype(int) - 10, people=np.resize([0, 1, 2, 7], 60))
    regions = {"column": "town", "weights": "people", "percentile": 75}
    asked = {"predict": new.to_dict("list"), "regions": regions, "limit": limit, "draws": 10_000, "seed": 1}
    found = rows_of(cluster, evaluate(cluster, data, SHIFTED, mean=mean_of(TERMS), **asked)["prediction"])
    logs = np.random.default_rng(8).multivariate_normal(*DenseLogs(data, SHIFTED, TERMS).field(new), 100_000)
    assert list(found.region) == [0, 10, 20]
    for _, row in found.assign(mean_error=found.variance**0.5).iterrows():
        inside = (new.town == row.region).to_numpy()
        values = np.exp(logs[:, inside]) - SHIFTED["shift"]
        by_person = values.repeat(new.people[inside], axis=1)
        assert row.sites == inside.sum()
        assert row.exceedance == pytest.approx(np.mean(by_person.mean(axis=1) > limit), abs=0.025)
        for name, exact in {
            "mean": by_person.mean(axis=1),
            "sites_above": (values > limit).sum(axis=1),
            "share_above": (by_person > limit).mean(axis=1),
            "percentile": np.percentile(by_person, 75, axis=1, method="inverted_cdf"),
        }.items():
            assert row[name] == pytest.approx(exact.mean(), abs=0.05 * exact.std()), name
            assert row[f"{name}_error"] == pytest.approx(exact.std(), rel=0.05), name


@pytest.mark.parametrize(("sites", "flags"), [(60, []), (5000, ["--transform=log", "--with=shift=4"])])
def test_the_shell_gets_the_same_regions_with_the_sites_and_without(shell, tmp_path, sites, flags):
    rng, data = np.random.default_rng(1), scattered(6, 150)
    new = pd.DataFrame(rng.random((sites, 4)), columns=["x", "y", "height", "people"])
    new.assign(town=np.resize(["b", "", "a, c"], sites)).to_csv(tmp_path / "new.csv", index=False)
    flags = [*flags, *as_flags(POINT), "--covariates=height", f"--at={tmp_path / 'new.csv'}", "--seed=1"]
    flags += ["--regions=town", "--weights=people", "--limit=20", "--percentile=90"]
    here, there = (shell("predict", data, *flags, f"--{it}={tmp_path / it}.csv") for it in ("out", "regions-out"))
    assert here == there and here["sites"] == sites
    written = pd.read_csv(tmp_path / "regions-out.csv").rename(columns={"region": "name"})
    pd.testing.assert_frame_equal(written, pd.DataFrame(here["regions"]), check_like=True)
    assert written.sites_above[1] == pytest.approx(pd.read_csv(tmp_path / "out.csv").exceedance[::3].sum())
    text = cholla("predict", tmp_path / "data.csv", *flags, env=shell.env).stdout
    assert "sites above" in text and "a, c" in text


def test_regions_that_mean_nothing_are_refused(cluster):
    fit = cluster.new_fit(cluster.upload(scattered(3, 60).to_csv(index=False)))
    sites = {"x": [0.5, 0.6], "y": [0.5, 0.5], "town": [0, 1], "none": [-1, -1]}
    for regions, why in (
        ({"column": "county"}, "`county`"),
        ({"column": "none"}, "no new site"),
        ({"weights": "none"}, "row 1"),
        ({"weights": "town"}, "region 0 is empty"),
    ):
        error = cluster.evaluate(fit, POINT, predict=sites, regions={"column": "town"} | regions)["error"]
        assert error["code"] == "invalid_input" and why in error["message"]
    for regions, fields in (
        ({"percentile": 101}, {}),
        ({}, {"draws": 1}),
        ({}, {"interval": "field"}),
        ({}, {"predict": None}),
        ({}, {"predict": None, "leave_one_out": True}),
    ):
        asked = {"predict": sites, "regions": {"column": "town"} | regions} | fields
        assert refusal(cluster.submit, fit, POINT, **asked).code == "invalid_input"


def test_a_grid_takes_a_date_a_number_and_a_label(shell, tmp_path):
    days, soils = np.resize(["2005-03-01", "2005-03-02", "2005-03-04"], 90), np.resize(["clay", "sand"], 90)
    scattered(2, 90).assign(day=days, soil=soils).to_csv(tmp_path / "data.csv", index=False, sep=";", decimal=",")
    flags = [*as_flags(POINT), "--covariance=spacetime", "--time=day", "--with=time_range=2", "--decimal=comma"]

    def predict(*places):
        return cholla("predict", tmp_path / "data.csv", *flags, "--covariates=height,soil,x", *places, env=shell.env)

    cells = "--set=day=2005-03-03,height=1.234"
    grid = pd.read_csv(io.StringIO(predict("--grid=3x2", "--bounds=0,1,0,1", cells, "--set=soil=sand").stdout))
    new = grid[["x", "y"]].assign(day="2005-03-03", height=1.234, soil="sand")
    new.to_csv(tmp_path / "new.csv", index=False, sep=";", decimal=",")
    listed = pd.read_csv(io.StringIO(predict(f"--at={tmp_path / 'new.csv'}").stdout))
    assert len(grid) == 6 and grid[["mean", "variance"]].equals(listed[["mean", "variance"]])
    for more, why in ("", "--set soil=CELL"), (",soil=peat", "peat"), (",soil=sand,x=1", "no cell for `x`"):
        done = predict("--grid=3", cells + more)
        assert done.returncode == 1 and why in done.stderr
