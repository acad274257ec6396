"""The command line on a statistician's own files: other names, gaps, factors and Parquet."""

import json

import numpy as np
import pandas as pd
import pytest
from cluster import as_flags, cholla
from regression import PARAMETERS, Dense, draw

FLAGS = as_flags(PARAMETERS)
OWN = ["--coordinates=east,north", "--value=zinc", "--covariates=soil,z", "--factors=plot", "--drop-missing"]


@pytest.fixture(scope="module")
def survey():
    """Its column `z` is no coordinate, its `value` is not the value, and one of its soils is called `none`."""
    table, rng = draw(400), np.random.default_rng(5)
    survey = pd.DataFrame({"east": table["x"], "north": table["y"], "zinc": table["value"], "value": -1.0})
    survey["z"] = table["height"].astype("float32").astype(float)
    survey["soil"] = rng.choice(["clay", "none", "sand, wet"], 400)
    survey["plot"] = rng.choice([2, 10, 11], 400)
    survey["notes"] = None
    survey.loc[[3, 50, 51], "zinc"] = np.nan
    survey.loc[[51, 90], "soil"] = None
    return survey


def by_hand(survey):
    rows = survey.dropna(subset=["soil", "z"])
    columns = {"soil=none": rows["soil"] == "none", "soil=sand, wet": rows["soil"] == "sand, wet", "(z)": rows["z"]}
    columns |= {"plot=10": rows["plot"] == 10, "plot=11": rows["plot"] == 11}
    table = pd.DataFrame({"x": rows["east"], "y": rows["north"], "value": rows["zinc"], **columns}).astype(float)
    return table, {"covariates": list(columns)}


@pytest.fixture
def run(cluster):
    def run(*arguments):
        done = cholla(*arguments, "--json", "--server", cluster.urls[0], env={"CHOLLA_TOKEN": cluster.token})
        return json.loads(done.stdout), done.stderr

    return run


@pytest.mark.parametrize("kind", ["csv", "csv.gz", "snappy", "zstd", "gzip", "lz4", "brotli"])
def test_any_file_gives_the_likelihood_of_its_complete_rows(run, survey, tmp_path, kind):
    path = tmp_path / f"survey.{kind}"
    if kind.startswith("csv"):
        survey.to_csv(path, index=False)
    else:
        typed = survey.astype({"z": "float32", "soil": "category"}).assign(tags=[["a", "b"]] * len(survey))
        typed.to_parquet(path, compression=kind, row_group_size=150)
    found, said = run("loglik", path, *OWN, *FLAGS)
    table, mean = by_hand(survey)
    assert "Dropped 4 of 400 rows for missing values: `soil` in 2, `zinc` in 3" in said
    assert found["coefficients"]["names"] == ["intercept", *mean["covariates"]]
    assert Dense(table.dropna(), PARAMETERS, mean).error(found) <= found["error_bound"]


def test_a_fit_remembers_its_columns(run, survey, tmp_path):
    data, new, saved, out = (tmp_path / name for name in ("survey.parquet", "new.csv", "fit.json", "out.csv"))
    survey.to_parquet(data)
    fit, said = run("fit", data, *OWN, "--fix=smoothness=1.5")
    assert (fit["n"], fit["data"]["dropped"], fit["range_unit"]) == (396, 4, "units of east, north")
    assert f"/#fit={fit['id']}\n" in said
    saved.write_text(json.dumps(fit))
    assert run("loglik", data, "--fit", saved)[0]["loglik"] == pytest.approx(fit["loglik"], rel=2e-8)

    # The new sites lack the reference level, and one has a gap.
    places = survey[survey["soil"] != "clay"].loc[80:100].assign(east=lambda it: it["east"] + 0.01)
    places.drop(columns="zinc").to_csv(new, index=False)
    assert "In the new sites: Dropped 1 of" in run("predict", data, "--fit", saved, "--at", new, "--out", out)[1]
    table, mean = by_hand(survey)
    exact = Dense(table.dropna(), fit["parameters"], mean, by_hand(places)[0])
    predicted = pd.read_csv(out)
    assert list(predicted) == ["east", "north", "mean", "variance"]
    assert predicted["mean"].to_numpy() == pytest.approx(np.asarray(exact.means, float), abs=1e-6)

    places.assign(soil="peat").to_csv(new, index=False)
    assert '"peat" is not among the levels' in run("predict", data, "--fit", saved, "--at", new)[0]["error"]["message"]


def test_degrees_under_other_names_and_a_trend_on_a_grid(run, tmp_path):
    table = draw(200).assign(lon=lambda it: 20 * it["x"], lat=lambda it: 40 + 10 * it["y"])[["lon", "lat", "value"]]
    table.to_csv(tmp_path / "usual.csv", index=False)
    table.set_axis(["Longitude", "Latitude", "z"], axis=1).to_csv(tmp_path / "own.csv", index=False)
    flags = [*as_flags(PARAMETERS | {"range": 200}), "--grid=5"]
    usual, _ = run("predict", tmp_path / "usual.csv", *flags, "--covariates=lat")
    own, _ = run(
        "predict", tmp_path / "own.csv", *flags, "--covariates=Latitude", "--lon-lat=Longitude,Latitude", "--value=z"
    )
    assert own["prediction"]["mean"] == pytest.approx(usual["prediction"]["mean"], abs=1e-6)


def test_a_factor_of_a_hundred_levels_can_be_mapped(run, tmp_path):
    draw(500).assign(plot=np.arange(500) % 101).to_csv(tmp_path / "data.csv", index=False)
    pd.DataFrame({"x": np.linspace(0, 1, 2500), "y": 0.5, "plot": 7}).to_csv(tmp_path / "new.csv", index=False)
    found, _ = run("predict", tmp_path / "data.csv", *FLAGS, "--factors=plot", "--at", tmp_path / "new.csv")
    assert len(found["prediction"]["mean"]) == 2500


@pytest.mark.parametrize(
    "change, flags, words",
    [
        ({}, OWN[:-1], ["row 4, column `zinc`", "--drop-missing"]),
        ({}, [], ["no column is named `x`", "east,north,zinc", "--coordinates"]),
        ({}, ["--coordinates=east", "--value=zinc"], ["two or three"]),
        ({}, ["--coordinates=east,north", "--value=east"], ["`east` is named twice"]),
        ({}, [*OWN, "--covariates=notes"], ["no row is complete", "`notes` in 400"]),
        ({}, [*OWN, "--factors=east"], ["`east` has 396"]),
        ({"z": "1,5"}, OWN, ["row 200, column `z`", "not a number"]),
        ({"north": 91}, ["--lon-lat=east,north", *OWN[1:]], ["row 200, column `north`", "latitude"]),
    ],
)
def test_mistakes_are_named_in_the_users_own_terms(run, survey, tmp_path, change, flags, words):
    survey = survey.astype(object)
    for column, cell in change.items():
        survey.loc[199, column] = cell
    survey.to_csv(tmp_path / "survey.csv", index=False)
    error = run("loglik", tmp_path / "survey.csv", *flags, *FLAGS)[0]["error"]
    assert error["code"] == "invalid_input" and all(word in error["message"] for word in words), error


def test_a_broken_parquet_file_is_refused(run, survey, tmp_path):
    (tmp_path / "cut.parquet").write_bytes(survey.to_parquet()[:5000])
    assert "Parquet file cannot be read" in run("loglik", tmp_path / "cut.parquet", *OWN, *FLAGS)[0]["error"]["message"]
