"""Scales, slopes and labels in Python and the shell, where the search among terms does not draw them."""

import json
import pickle

import cholla
import numpy as np
import pandas as pd
import pytest
from cluster import Refused, as_flags
from cluster import cholla as shell

HELD = {"variance": 1.0, "range": 0.2, "smoothness": 0.5, "nugget": 0.3}
FIX = "--fix=" + ",".join(f"{name}={value}" for name, value in HELD.items())


@pytest.fixture
def rows(survey, cluster, monkeypatch):
    monkeypatch.setenv("CHOLLA_SERVER", cluster.urls[0])
    monkeypatch.setenv("CHOLLA_TOKEN", cluster.token)
    moments = pd.date_range("2024-01-20", periods=120, freq="13h", tz="UTC")
    return survey[:120].assign(kind=list("abc") * 40, day=moments)


def test_a_part_of_a_date_is_a_term_as_the_advice_writes_it(rows):
    bare = cholla.Model(rows, "value ~ day.dt.month + day.dt.hour:height", scale="day.dt.month")
    plain = rows.assign(m=rows.day.dt.month, product=rows.day.dt.hour * rows.height)
    point = [*HELD.values(), 0.2]
    assert bare.loglik(point) == pytest.approx(cholla.Model(plain, "value ~ m + product", scale="m").loglik(point))
    assert np.isfinite(bare.predict(point, rows[:3]).mean).all()


def test_a_scale_may_be_an_index_of_columns_and_its_centre_a_mapping(rows):
    model = cholla.Model(rows, scale=rows.columns[2:4])
    centre = dict(reversed(model.scale_centre.items()))
    assert cholla.Model(rows, scale=["height", "slope"], scale_centre=centre).scale_centre == model.scale_centre


def test_a_saved_scale_with_a_dot_keeps_its_terms_and_their_centres(rows, tmp_path):
    table = rows[["x", "y", "height", "slope", "value", "kind"]].assign(height=rows.height + 9)
    fit = cholla.Model(table, "value ~ slope", scale=". - value - x - y - kind").fit(fixed=HELD)
    fit.save(tmp_path / "fit.cholla")
    assert cholla.load(tmp_path / "fit.cholla").predict(table).scale == pytest.approx(fit.predict(table).scale)


def test_the_bounds_hold_the_peak_about_a_far_centre(rows):
    table = rows.assign(value=rows.value * np.exp(0.5 * rows.height))
    model = cholla.Model(table, scale=["height"], scale_centre=[-15])
    found = model.fit(fixed={"range": 0.2, "smoothness": 0.5}).parameters
    assert all(least <= it <= most for it, (least, most) in zip(found, model.covariance.bounds, strict=True))


def test_labels_go_by_their_index_and_by_a_header_in_any_case(rows, tmp_path):
    with pytest.raises(cholla.InvalidInput, match="some of the table's index"):
        cholla.Model(rows[:100]).validate(HELD, by=rows.kind[1:101])
    rows.to_csv(tmp_path / "data.csv", index=False)
    assert cholla.Model(tmp_path / "data.csv").validate(HELD, by="KIND").by.n.tolist() == [40] * 3


@pytest.mark.parametrize(
    ("options", "change", "words"),
    [
        ({"scale": "I(height - height.mean())"}, lambda it: it[:80], "made from the fit's own rows"),
        ({"value": "scale(value) ~ 1"}, lambda it: it[:80], "the spread was"),
        ({"scale": "I(day.dt.hour)"}, lambda it: it.assign(day=it.day.dt.tz_convert("Asia/Tokyo")), "was UTC"),
        ({"scale": "C(kind, contr.sum)"}, lambda it: it.replace({"kind": {"c": "d"}}), "has the levels"),
        (
            {"value": "value ~ C(kind, contr.sum)", "slopes": "C(kind, contr.sum)[S.a]", "knots": 0.5},
            lambda it: it.query("kind != 'c'"),
            "has the levels",
        ),
    ],
)
def test_a_term_that_other_rows_cannot_take_over_is_refused(rows, options, change, words):
    parameters = pickle.loads(pickle.dumps(cholla.Model(rows, **options).fit(fixed=HELD).parameters))
    assert cholla.Model(rows[::-1], **options).validate(parameters).rows["mean"].notna().all()
    with pytest.raises(cholla.InvalidInput, match=words):
        cholla.Model(change(rows), **options).validate(parameters)


@pytest.mark.parametrize("scale", [["kind"], "kind + C(height > 0)", "kind:slope + center(height)"])
@pytest.mark.parametrize("form", [lambda it: it, lambda it: it._asdict(), np.array])
def test_later_rows_may_lack_a_level_of_the_scale(rows, scale, form):
    table = rows.astype({"kind": "category"})
    fit = cholla.Model(table, scale=scale).fit(fixed={"range": 0.2, "smoothness": 0.5})
    later = cholla.Model(table.query("kind != 'a' and height > 0"), scale=scale)
    assert later.predict(form(fit.parameters), rows).scale == pytest.approx(fit.predict(rows).scale)
    with pytest.raises(cholla.InvalidInput, match="has the levels|own rows"):
        later.loglik(fit.parameters)


def test_a_likelihood_refuses_a_scale_in_the_longitude_a_turn_away(rows):
    table = rows.assign(lon=250 + 9 * rows.x, lat=40 + 9 * rows.y).drop(columns=["x", "y"])
    fit = cholla.Model(table, scale=["lon"]).fit(fixed=HELD | {"range": 200})
    turned = cholla.Model(table.assign(lon=table.lon - 360), scale=["lon"], scale_centre=fit.model.scale_centre)
    with pytest.raises(cholla.InvalidInput, match="a turn away"):
        turned.loglik(fit.parameters)


def test_the_shell_can_name_a_level_with_a_comma(rows, tmp_path):
    rows.replace({"kind": {"b": "busy, urban"}}).to_csv(tmp_path / "data.csv", index=False)
    done = shell("fit", tmp_path / "data.csv", "--scale=kind", FIX, "--test=scale_kind=busy, urban=0", "--json")
    assert json.loads(done.stdout)["test"]["hypothesis"] == {"scale_kind=busy, urban": 0}


def test_the_shell_says_when_it_leaves_the_shared_cluster_aside(rows, tmp_path):
    rows.to_csv(tmp_path / "data.csv", index=False)
    assert "CHOLLA_SERVER" not in shell("fit", tmp_path / "data.csv", FIX).stderr
    assert "$CHOLLA_SERVER is not used" in shell("fit", tmp_path / "data.csv", FIX, "--threads=1").stderr


def test_a_code_for_a_gap_in_a_slope_of_uploaded_new_sites_is_refused(rows, cluster):
    def prediction_at(sites):
        data, new = (cluster.upload(it.drop(columns=["kind", "day"]).to_csv(index=False)) for it in (rows, sites))
        point = HELD | {"slope_variance": 1.0}
        return cluster.evaluate(cluster.new_fit(data), point, slopes=["height"], knots=0.5, predict_at=new)

    assert prediction_at(rows[:50])["state"] == "saved"
    with pytest.raises(Refused, match="-9999"):
        prediction_at(rows.assign(height=rows.height.mask(rows.index == 3, -9999)))


def test_a_frame_of_covariates_beside_arrays_goes_by_its_names(rows, tmp_path):
    sites, covariates = rows[["x", "y"]].to_numpy(), rows[["height", "slope"]]
    fit = cholla.Model.from_arrays(sites, rows.value, covariates).fit(fixed=HELD)
    fit.save(tmp_path / "fit.cholla")
    for copy in fit, cholla.load(tmp_path / "fit.cholla"):
        swapped = copy.predict(sites, covariates[["slope", "height"]])
        assert swapped.mean == pytest.approx(fit.predict(sites, covariates.to_numpy()).mean)


def test_the_shell_refuses_polygons_in_another_system_than_its_map(rows, tmp_path):
    rows.to_csv(tmp_path / "data.csv", index=False)
    square = {"type": "Polygon", "coordinates": [[[0, 0], [1, 0], [1, 1], [0, 1], [0, 0]]]}

    def mapped(name):
        features = [{"type": "Feature", "properties": {}, "geometry": square}]
        system = {"type": "name", "properties": {"name": name}}
        polygons = {"type": "FeatureCollection", "crs": system, "features": features}
        (tmp_path / "area.geojson").write_text(json.dumps(polygons))
        flags = ["--grid=3", "--polygons", tmp_path / "area.geojson", "--crs=EPSG:25832", "--out", tmp_path / "map.tif"]
        return shell("predict", tmp_path / "data.csv", *as_flags(HELD), *flags)

    assert mapped("urn:ogc:def:crs:EPSG::25832").returncode == 0
    assert "EPSG:25833" in mapped("urn:ogc:def:crs:EPSG::25833").stderr
