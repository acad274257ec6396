"""The shell's periods, polygons and GeoTIFFs, against the same regions listed by hand; and a saved fit as a start."""

import io
import json

import numpy as np
import pandas as pd
import pytest
import rasterio
from cluster import cholla
from test_cli import refusal

MODEL = ["--covariance=spacetime", "--time=day", "--with=time_range=2", "--covariates=height", "--seed=3"]
POINT = ["--variance=1", "--range=0.4", "--smoothness=0.5", "--nugget=0.1"]
DAYS = pd.date_range("2005-01-01 12:00", periods=6)


@pytest.fixture
def folder(tmp_path):
    rng = np.random.default_rng(8)
    stations = pd.DataFrame(rng.random((15, 3)), columns=["x", "y", "height"])
    data = stations.merge(pd.DataFrame({"day": DAYS.delete(2)}), how="cross")
    data["value"] = np.sin(4 * data.x) + data.height + 0.4 * rng.standard_normal(len(data))
    data.to_csv(tmp_path / "data.csv", index=False)
    cells = pd.DataFrame([(x, y, x * y, 1 + x) for x in (0.1, 0.3, 0.7) for y in (0.2, 0.5)][:-1])
    cells.set_axis(["x", "y", "height", "people"], axis=1).to_csv(tmp_path / "cells.csv", index=False)
    return tmp_path


def square(name, x0, x1, y0=-1, y1=2):
    ring = [[x0, y0], [x1, y0], [x1, y1], [x0, y1], [x0, y0]]
    return {"type": "Feature", "properties": {"name": name}, "geometry": {"type": "Polygon", "coordinates": [ring]}}


def polygons(folder, *features):
    (folder / "areas.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    return f"--polygons={folder / 'areas.geojson'}"


def predict(folder, *flags):
    return cholla("predict", folder / "data.csv", *MODEL, *POINT, *flags).stdout


def by_hand(folder, label, *flags):
    rows = pd.read_csv(folder / "cells.csv").reset_index().merge(pd.DataFrame({"day": DAYS[1:5]}), how="cross")
    rows.assign(label=label).to_csv(folder / "listed.csv", index=False)
    predict(folder, "--at", folder / "listed.csv", "--regions=label", "--regions-out", folder / "hand.csv", *flags)
    return pd.read_csv(folder / "hand.csv")


def test_a_period_is_each_place_at_each_of_the_datas_times(folder):
    figures = ["--limit=1", "--percentile=75"]
    right = by_hand(folder, lambda rows: rows["index"], *figures)
    flags = ["--at", folder / "cells.csv", "--period=2005-01-02,2005-01-05", *figures]
    found = pd.read_csv(io.StringIO(predict(folder, *flags)))
    assert np.allclose(found[["mean", "times_above", "percentile"]], right[["mean", "sites_above", "percentile"]])
    assert np.allclose(found.variance, right.standard_error**2)

    predict(folder, *flags, "--out", folder / "map.tif", "--crs=EPSG:25832")
    with rasterio.open(folder / "map.tif") as raster:
        assert raster.crs.to_epsg() == 25832 and raster.shape == (2, 4)
        assert list(raster.descriptions) == list(found.columns[2:])
        assert np.allclose(list(raster.sample(zip(found.x, found.y, strict=True))), found.iloc[:, 2:])
        assert raster.read(1, masked=True).count() == len(found)


@pytest.mark.parametrize(
    "times, period, chosen",
    [
        ([f"{2000 + year}-01-01" for year in range(11)], "2001-01-01,2003-01-01", [1, 2, 3]),
        ([f"{2000 + year}-01-01" for year in range(11)], "2001-01-01,2001-12-31", [1]),
        ([f"{2005 + month / 12:.4f}" for month in range(11)], "2005.1667,2005.3333", [2, 3, 4]),
    ],
)
def test_a_period_has_its_ends_though_the_times_are_only_nearly_even(tmp_path, times, period, chosen):
    rows = [(x, 0, time, 10 * nth + x) for x in (0, 1) for nth, time in enumerate(times)]
    pd.DataFrame(rows, columns=["x", "y", "time", "value"]).to_csv(tmp_path / "data.csv", index=False)
    (tmp_path / "at.csv").write_text("x,y\n0,0\n")
    model = ["--covariance=spacetime", "--with=time_range=0.01", *POINT[:3], "--nugget=0", "--at", tmp_path / "at.csv"]
    found = pd.read_csv(io.StringIO(cholla("predict", tmp_path / "data.csv", *model, f"--period={period}").stdout))
    assert found["mean"][0] == pytest.approx(10 * np.mean(chosen), abs=1e-3)


def test_polygons_are_the_labels_of_the_sites_within_them(folder):
    right = by_hand(folder, lambda rows: np.where(rows.x < 0.5, "west", "east"), "--weights=people")
    areas = polygons(folder, square("west", 0, 0.2), square("west", 0.15, 0.3), square("east", 0.3, 1))
    flags = [
        "--at",
        folder / "cells.csv",
        "--period=2005-01-02,2005-01-05",
        areas,
        "--regions=name",
        "--weights=people",
    ]
    predict(folder, *flags, "--regions-out", folder / "found.csv")
    pd.testing.assert_frame_equal(pd.read_csv(folder / "found.csv"), right)


def test_a_grid_across_the_date_line_keeps_to_its_polygons_and_weighs_by_area(folder):
    rng = np.random.default_rng(1)
    lon, lat = (rng.uniform(172, 188, 40) + 180) % 360 - 180, rng.uniform(40, 80, 40)
    pd.DataFrame({"lon": lon, "lat": lat, "value": np.sin(lat / 7)}).to_csv(folder / "sphere.csv", index=False)
    areas = polygons(folder, square("sea", 175, 180, 30, 85), square("sea", -180, -177, 30, 85))
    flags = [folder / "sphere.csv", *POINT[::2], "--range=900", "--nugget=0.1", "--grid=9x5", "--bounds=172,-172,40,80"]
    done = cholla("predict", *flags, areas, "--regions=name", "--json", "--out", folder / "map.tif")
    with rasterio.open(folder / "map.tif") as raster:
        assert raster.crs.to_epsg() == 4326 and tuple(raster.bounds) == (175, 35, 183, 85)
        mean = np.average(raster.read(1).mean(axis=1), weights=np.cos(np.radians([80, 70, 60, 50, 40])))
    assert json.loads(done.stdout)["regions"][0]["mean"] == pytest.approx(mean, rel=1e-12)


def test_what_has_no_one_meaning_is_refused(folder):
    def message(*flags):
        return refusal("predict", folder / "data.csv", *MODEL, *POINT, *flags)["message"]

    grid, day = ["--grid=4", "--set=height=0"], "--set=day=2005-01-02"
    assert "from 1 to" in message(*grid, "--period=2005-01-05,2005-01-02")
    assert "drop the time" in message(*grid, day, "--period=2005-01-02,2005-01-05")
    assert "overlap" in message(*grid, day, polygons(folder, square("a", -1, 2), square("b", -1, 2)), "--regions=name")
    assert "own coordinates" in message(*grid, day, polygons(folder, square("a", 5, 6)))
    assert "its properties are: name" in message(*grid, day, polygons(folder, square("a", 0, 1)), "--regions=NAME_1")
    assert "even grid" in message("--at", folder / "data.csv", "--out", folder / "map.tif")


def test_a_saved_fit_is_the_start_of_another_and_the_point_of_a_plan(folder):
    data, saved, fixed = folder / "data.csv", folder / "fit.json", "--fix=smoothness=0.5"
    flags = ["--covariance=spacetime", "--time=day", "--covariates=height", "--effects=none"]
    saved.write_text(cholla("fit", data, *flags, fixed, "--json").stdout)
    first, again = (
        json.loads(saved.read_text()),
        json.loads(cholla("fit", data, "--start", saved, fixed, "--json").stdout),
    )
    assert again["mean"] == first["mean"] and again["parameters"].keys() == first["parameters"].keys()
    assert again["loglik"] == pytest.approx(first["loglik"], abs=1e-2)
    assert json.loads(cholla("plan", data, "--fit", saved, "--nodes=2", "--json").stdout)["sites"] == 75
    assert "nor a saved fit" in refusal("fit", data, "--start", folder / "absent.json")["message"]
