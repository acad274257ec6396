"""Small files with the habits of air-quality agencies' own. The right values are dense solutions of the clean data."""

import csv
import datetime
import io
import json

import cholla
import pandas as pd
import pyarrow
import pyarrow.parquet
import pytest
from asking import FILES, POINT, Question, at_the_shell, in_python, in_r
from cluster import Refused, as_flags
from cluster import cholla as shell

STATIONS, GAPS, HOURS, DAYS = -62.610637395040165, -56.265535109975346, -88.39052402568751, -112.88586034738739
AREAS = -80.69172516754563
HOURLY = ["offset-after-space", "no-seconds-t", "utc-suffix", "plus-00", "hour-24", "year-slashes-z"]
SWAPPED = ["SITE_LATITUDE", "SITE_LONGITUDE"]

# pandas and R read these files too, and their frames must then mean the same.
MEANINGS = [
    Question("code-minus-999.csv", "-999"),
    Question("code-minus-999.csv", GAPS, missing="-999"),
    Question("code-minus-999.csv", -30082.699, missing="none"),
    Question("code-minus-999.csv", "9999,-999", missing="9999"),
    Question("code-netcdf-fill.csv", "9.96921"),
    Question("code-netcdf-fill.csv", GAPS, missing="9.96921e36"),
    Question("code-in-covariate.csv", "-9999", covariate="height"),
    Question("code-in-covariate.csv", -73.56903871426314, covariate="height", missing="-9999"),
    Question("sites-at-zero-zero.csv", "row 5"),
    Question("sites-at-zero-zero.csv", -74.67659254089722, missing="0/0"),
    Question("swapped-site-latitude.csv", "longitude first", lon_lat=SWAPPED),
    Question("swapped-site-latitude.csv", -80.82109898124689),
    Question("lng-lat.csv", -80.82109898124689),
    Question("names-longitude-latitude.csv", STATIONS),
    Question("replicate-day-two-spellings.csv", -105.85618269526006, replicate="when"),
    Question("level-two-unicode-forms.csv", AREAS, covariate="area"),
    Question("level-no-break-space.csv", -60.95767267470106, covariate="area"),
    Question("level-two-cases.csv", "Urban", covariate="area"),
    Question("level-two-cases.csv", AREAS, covariate="area", reading={"spelling": "ignore"}),
    Question("level-two-cases.csv", -79.8539823, covariate="area", reading={"spelling": "keep"}),
    Question("level-n-a.csv", -74.37932781056794, covariate="area"),
    Question("region-called-na.csv", STATIONS),
    Question("covariate-with-unit.csv", "height", covariate="height"),
    Question("repeat-after-dropped-rows.csv", "row 12 repeats that in data row 9", nugget=0),
    Question("latitude-after-dropped-rows.csv", "row 9"),
    Question("gap-no-data.csv", GAPS),
    Question("days.csv", DAYS, time="time"),
    Question("time-yyyymmdd.csv", DAYS, time="when"),
    Question("time-yyyymmdd.csv", -114.083982, time="when", reading={"dates": "none"}),
    Question("time-yyyymmdd.csv", "look like dates", covariate="when"),
    Question("time-month-first.csv", DAYS, time="when"),
    *(Question(f"time-{name}.csv", HOURS, time="when") for name in HOURLY),
]
LAYOUTS = [
    Question("sep-sensor-archive.csv", HOURS, "P1", time="timestamp"),
    Question("windows-value-header.csv", "UTF-8", "NO2 (µg/m³)"),
    Question("windows-value-header.csv", STATIONS, "NO2 (µg/m³)", reading={"encoding": "windows-1252"}),
    Question("name-with-comma.csv", -62.55364027412235, covariate="Height, m"),
    Question("region-called-na.csv", "may be a gap or a label", covariate="province"),
    *(Question(f"{name}.csv", STATIONS) for name in ("sep-european-spreadsheet", "sep-hint-line", "wide-text-commas")),
    *(Question(f"{name}.csv", STATIONS) for name in ("lines-above-plain", "empty-rows-below", "header-ends-in-comma")),
    Question("packed-stations.csv.zip", STATIONS),
    Question("sheet.xlsx", STATIONS),
]
QUESTIONS = {f"{nth}-{it.file}": it for nth, it in enumerate(MEANINGS + LAYOUTS)}
OF_FRAMES = dict(list(QUESTIONS.items())[: len(MEANINGS)])


@pytest.mark.parametrize("name", QUESTIONS)
def test_a_file_at_the_shell_and_in_python(name, cluster, connection):
    question = QUESTIONS[name]
    question.check(at_the_shell(question, cluster))
    question.check(in_python(question, connection))
    if name in OF_FRAMES:
        question.check(in_python(question, connection, pd.read_csv))


@pytest.mark.parametrize("read", ["identity", "read.csv", "cholla_read"])
def test_the_files_in_r(read, cluster, run, r_library, tmp_path):
    questions = QUESTIONS if read == "identity" else OF_FRAMES
    answers = in_r(questions, cluster, run, r_library, tmp_path, read)
    for name, question in questions.items():
        question.check(answers[name])


@pytest.fixture
def command(cluster):
    def command(name, *words):
        return shell(name, *words, *as_flags(POINT), "--server", cluster.urls[0], env={"CHOLLA_TOKEN": cluster.token})

    return command


def test_the_shell_takes_no_degrees_for_a_plane(command):
    assert "--lon-lat" in command("loglik", FILES / "coordinates-lon-lat.csv", "--coordinates=lon,lat").stderr


def test_a_region_may_be_called_na(command):
    path = FILES / "region-called-na.csv"
    regions = json.loads(command("predict", path, "--at", path, "--regions=province", "--json").stdout)["regions"]
    assert {region["name"]: region["sites"] for region in regions}["NA"] == 5


def test_a_kept_column_keeps_clear_of_the_results(command):
    path = FILES / "keep-column-called-mean.csv"
    printed = command("predict", path, "--value=mean", "--at", path, "--keep=mean").stdout
    assert printed.splitlines()[0] == "lon,lat,mean,variance,(mean)"


def test_new_sites_are_read_as_the_data_is(command, connection):
    data, messy = FILES / "stations.csv", FILES / "sep-european-spreadsheet.csv"
    clean, other = (command("predict", data, "--covariates=area,height", "--at", it).stdout for it in (data, messy))
    assert clean == other and len(clean.splitlines()) == 21
    assert "-9999" in command("predict", data, "--covariates=height", "--at", FILES / "code-in-covariate.csv").stderr
    model = cholla.Model(data, "value ~ area + height", cluster=connection)
    assert model.predict(POINT, messy).mean == pytest.approx(pd.read_csv(io.StringIO(clean))["mean"], abs=1e-5)
    with pytest.raises(cholla.InvalidInput, match="-9999"):
        model.predict(POINT, FILES / "code-in-covariate.csv")


def test_text_that_is_written_is_no_formula(command, connection, tmp_path):
    notes = ["=1+1", "+a", "-a", "@a", "-1.5"]
    table = pd.read_csv(FILES / "stations.csv").assign(**{"=note": notes * 4})
    table.to_csv(path := tmp_path / "notes.csv", index=False)
    printed = command("predict", path, "--at", path, "--keep", "=note").stdout
    cholla.Model(path, replicate="=note", cluster=connection).predict(POINT, path).save(tmp_path / "map.csv")
    for text in printed, (tmp_path / "map.csv").read_text():
        written = [row["'=note"] for row in csv.DictReader(io.StringIO(text))]
        assert written[:5] == ["'=1+1", "'+a", "'-a", "'@a", "-1.5"]


def test_a_dotted_name_needs_no_backticks_in_python(connection):
    model = cholla.Model(FILES / "dotted-names.csv", "log(PM2.5) ~ height", cluster=connection)
    assert model.loglik(POINT) == pytest.approx(-56.84382159191776, rel=2e-8)


def test_the_logarithm_of_zero_is_named_by_its_own_row(connection):
    with pytest.raises(cholla.InvalidInput, match="row 9"), pytest.warns(cholla.DataWarning):
        cholla.Model(FILES / "zero-after-dropped-rows.csv", "log(pm25) ~ 1", drop_missing=True, cluster=connection)


def test_units_factors_of_dates_and_the_logarithm_of_zero_in_r(cluster, run, r_library):
    script = """library(cholla); options(digits = 15); p <- c(60, 50, 0.5, 5)
    cat(cholla_likelihood(value ~ 1, transform(read.csv("stations.csv"), value = units::set_units(value, "m")))(p), "")
    cat(cholla_likelihood(value ~ 1, read.csv("days.csv", stringsAsFactors = TRUE), covariance = "spacetime")(c(p, 2)))
    cat("", tryCatch(cholla_likelihood(log(pm25) ~ 1, "zero-after-dropped-rows.csv"), error = conditionMessage))"""
    access = {"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
    units, dates, zero = run("Rscript", "-e", script, cwd=FILES, R_LIBS=r_library, **access).split(" ", 2)
    assert [float(units), float(dates)] == pytest.approx([STATIONS, DAYS], rel=2e-8)
    assert zero.startswith("row 9: `log(pm25)`")


@pytest.mark.parametrize("name, words", [("code-minus-999", "-999"), ("sites-at-zero-zero", "row 5")])
def test_an_upload_is_guarded_too(name, words, cluster):
    contents = (FILES / f"{name}.csv").read_bytes()
    with pytest.raises(Refused, match=f"{words}.*missing=none"):
        cluster.upload(contents)
    assert cluster.request("POST", "/v1/datasets?missing=none", contents)["n"] == contents.count(b"\n") - 1


def test_a_code_in_an_uploads_other_column_refuses_only_what_uses_that(cluster):
    contents, mean = (FILES / "code-in-covariate.csv").read_bytes(), {"covariates": ["height"]}
    fit = cluster.new_fit(dataset := cluster.upload(contents))
    assert cluster.evaluate(fit, POINT)["state"] == "saved"
    with pytest.raises(Refused, match="-9999"):
        cluster.evaluate(fit, POINT, mean=mean)
    with pytest.raises(Refused, match="-9999"):
        cluster.request("POST", "/v1/fits", {"dataset": dataset, "optimize": {"mean": mean}})
    cluster.request("POST", "/v1/datasets?missing=none", contents)
    assert cluster.evaluate(fit, POINT, mean=mean)["loglik"] == pytest.approx(-80.4918481, rel=2e-8)


@pytest.mark.parametrize("label, words", [("Urban", "one label or two"), ("#N/A", "a gap or a label")])
def test_a_doubtful_label_in_an_upload_refuses_only_what_groups_by_it(label, words, cluster):
    rows = [f"{row},{row % 3},{row % 5},{label if row == 7 else ['urban', 'rural'][row % 2]}\n" for row in range(20)]
    contents = "".join(["x,y,value,kind\n", *rows]).encode()
    fit = cluster.new_fit(dataset := cluster.upload(contents))
    assert cluster.evaluate(fit, POINT)["state"] == "saved"
    with pytest.raises(Refused, match=f"row 8.*{words}"):
        cluster.evaluate(fit, POINT, replicate="kind")
    with pytest.raises(Refused, match=words):
        cluster.request("POST", "/v1/fits", {"dataset": dataset, "optimize": {"effects": "kind"}})
    cluster.request("POST", "/v1/datasets?missing=none", contents)
    assert cluster.evaluate(fit, POINT, replicate="kind")["state"] == "saved"


def test_a_frame_of_sites_is_in_degrees_if_it_is_so_named(connection):
    table = pd.read_csv(FILES / "stations.csv")
    model = cholla.Model.from_arrays(table[["lon", "lat"]], table.value, cluster=connection)
    assert model.loglik(POINT) == pytest.approx(STATIONS, rel=2e-8)


def test_parquet_is_verified_and_keeps_its_microseconds(cluster, connection, run, r_library, tmp_path):
    table = pd.read_csv(FILES / "stations.csv")
    table.to_parquet(flipped := tmp_path / "flipped.parquet", compression=None, write_page_checksum=True)
    one, other = (table.value[:1].to_numpy() + step for step in (0, 1))
    flipped.write_bytes(flipped.read_bytes().replace(one.tobytes(), other.tobytes(), 1))
    moments = [datetime.datetime(2024, 1, 1, microsecond=row % 2) for row in table.index]
    old = tmp_path / "int96.parquet"
    pyarrow.parquet.write_table(pyarrow.table(table.assign(run=moments)), old, use_deprecated_int96_timestamps=True)
    right = cholla.Model(table.assign(run=table.index % 2), replicate="run", cluster=connection).loglik(POINT)
    questions = {"flipped": Question(flipped, "cannot be read"), "int96": Question(old, right, replicate="run")}
    for name, answer in in_r(questions, cluster, run, r_library, tmp_path).items():
        for found in answer, at_the_shell(questions[name], cluster), in_python(questions[name], connection):
            questions[name].check(found)
