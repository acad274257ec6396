"""A column decides its type, and no formula does. Each term gives the map of its true column, or a refusal."""

import json

import cholla
import numpy as np
import pandas as pd
import pytest
from cluster import as_flags
from cluster import cholla as shell

POINT = {"variance": 1.0, "range": 300.0, "smoothness": 0.5, "nugget": 0.1}
R_POINT = "c(variance = 1, range = 300, smoothness = 0.5, nugget = 0.1)"


def drawn(rows, seed):
    draw = np.random.default_rng(seed)
    day = pd.Timestamp("2024-03-01") + pd.to_timedelta(np.arange(rows) % 20, "D")
    when = day + pd.to_timedelta(draw.integers(0, 24, rows), "h")
    return pd.DataFrame(
        {
            **{name: draw.integers(1, 1000, rows) for name in ("x", "y")},
            "value": draw.integers(50, 150, rows),
            "h": draw.random(rows).round(4),
            "day": day,
            "when": when,
            "local": when.tz_localize("Etc/GMT-10"),
            "utc": when.tz_localize("UTC"),
            "state": np.resize(["01", "06", "36", "48"], rows),
            "month": draw.integers(1, 13, rows),
            "county": np.resize([36, 48, 12], rows),
        }
    )


DATA, NEW = drawn(80, 1), drawn(20, 2)


def written(table, day):
    padded = {name: table[name].map(f"{{:0{width}}}".format) for name, width in (("x", 4), ("value", 4), ("month", 2))}
    forms = {"day": day, "when": f"{day} %H:%M", "local": "%FT%T+10:00", "utc": "%FT%TZ"}
    return table.assign(**padded, **{name: table[name].dt.strftime(form) for name, form in forms.items()})


def is_sunday(it):
    return it.day.dt.day_of_week == 6


def is_ninth(it):
    return it.day == "2024-03-09"


def is_late(it):
    return it.when >= "2024-03-09 12:00"


def is_summer(it):
    return it.month.isin([6, 7, 8])


def is_named(it):
    return it.state.isin(["06", "36"])


# Each term has its true column, or some words of its refusal.
IN_PYTHON = {
    "I(h * day.eq('2024-03-09'))": lambda it: it.h * is_ninth(it),
    "I(day.dt.day_of_week == 6)": is_sunday,
    "I(when >= '2024-03-09T12:00')": is_late,
    "I(local >= '2024-03-09 12:00')": is_late,
    "I(local >= '2024-03-09T02:00Z')": is_late,
    "I(utc >= '2024-03-09T12:00:00Z')": is_late,
    "I(local.dt.hour)": lambda it: it.when.dt.hour,
    "I(day.isin([np.datetime64('2024-03-09')]))": is_ninth,
    "I(state.isin(['06', '36']))": is_named,
    "I(state.str.strip() == '06')": lambda it: it.state == "06",
    "I(month.astype(int).isin([6, 7, 8]))": is_summer,
    "I(x ** 2 / 1e6)": lambda it: it.x**2 / 1e6,
    "x": lambda it: it.x,
    "I(day == '09/03/2024')": "a date that is given as text",
    "I(h * day.isin(['2024-03-09']) + h)": "a date that is given as text",
    "I(h + (when == '2024-03-09T12:00Z'))": "a date that is given as text",
    "I(h + day.map(lambda it: it == '2024-03-09'))": "a date that is given as text",
    "I(h + (day.dt.date == '2024-03-09'))": "a date that is given as text",
    "I(h + (day.astype(str) == '09/03/2024'))": "a date that is given as text",
    "I(h + (month == county // 12))": "month.astype(int)",
    "I(day.str[3:5] == '03')": "'day' holds dates",
    "month": "may be codes or numbers",
    "I(month)": "month.astype(int)",
    "I(month * 2)": "month.astype(int)",
    "I(month > 6)": "month.astype(int)",
    "np.sin(month)": "month.astype(int)",
    "I(h + (month == 6))": "month.astype(int)",
    "I(h + month.isin([6, 7]))": "month.astype(int)",
    "I(h + month.isin(range(6, 9)))": "month.astype(int)",
    "I(h + np.isin(month, [6, 7]))": "month.astype(int)",
    "I(h + month.map(lambda it: it in (6, 7)))": "month.astype(int)",
    "np.where(h > 0.5, month, 0)": "month.astype(int)",
    "I(h + (state == '6'))": "with all their zeros",
    "I(h + (county == '36'))": "both as numbers",
}
IN_R = {
    'I(format(as.Date(day), "%u") == "7")': is_sunday,
    'I(as.POSIXlt(day)$wday == 0)': is_sunday,
    'I(format(as.Date(local), "%u") == "7")': is_sunday,
    'I(format(as.POSIXct(day), "%u") == "7")': is_sunday,
    'I(format(as.Date(as.character(day)), "%u") == "7")': is_sunday,
    'I(format(as.Date(day, "%d/%m/%Y"), "%u") == "7")': is_sunday,
    'ifelse(day == as.Date("2024-03-09"), h, 0)': lambda it: it.h * is_ninth(it),
    'I(day %in% c("2024-03-09", "2023-01-01"))': is_ninth,
    'I(day == as.POSIXct("2024-03-09"))': is_ninth,
    'I(when >= as.Date("2024-03-09"))': lambda it: it.day >= "2024-03-09",
    'I(when >= "2024-03-09T12:00")': is_late,
    'I(when >= as.POSIXct("2024-03-09 12:00"))': is_late,
    'I(local >= "2024-03-09 12:00")': is_late,
    'I(local >= "2024-03-09T02:00Z")': is_late,
    'I(utc >= "2024-03-09 12:00")': is_late,
    'as.numeric(format(as.POSIXct(when, tz = "Asia/Tokyo"), "%H"))': lambda it: it.when.dt.hour,
    'as.numeric(day - as.Date("2024-03-01"))': lambda it: it.day.dt.day,
    'I(substr(utc, 9, 10) == "09")': is_ninth,
    'I(trimws(state) %in% c("06", "36"))': is_named,
    'I(state == "06" | state == 36)': is_named,
    "I(month %in% 6:8)": is_summer,
    "I(month %in% factor(c('06', '07', '08')))": is_summer,
    "pmin(month, 6)": lambda it: it.month.clip(upper=6),
    "I(month > 5 & month < 9)": is_summer,
    "sin(month)": lambda it: np.sin(it.month),
    "as.numeric(month)": lambda it: it.month,
    "I(x^2 / 1e6)": lambda it: it.x**2 / 1e6,
    "x": lambda it: it.x,
    'I(day == "09/03/2024")': "write that as 2024-01-31",
    'I(h + (as.character(day) == "09/03/2024"))': "write that as 2024-01-31",
    'I(h + (substr(day, 1, 2) == "09"))': "`day` holds dates",
    'I(strptime(when, "%d/%m/%Y %H:%M")$hour)': "`when` holds dates",
    "month": "may be codes or numbers",
    "I(month)": "as.numeric(month)",
    "ifelse(h > 0.5, month, 0)": "as.numeric(month)",
    "cut(month, c(0, 6, 12))": "as.numeric(month)",
    "I((12:1)[month])": "as.numeric(month)",
}


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    """The new sites spell their dates otherwise than the data does."""
    folder = tmp_path_factory.mktemp("types")
    written(DATA, "%d/%m/%Y").to_csv(folder / "data.csv", index=False)
    written(NEW, "%Y-%m-%d").to_csv(folder / "new.csv", index=False)
    return folder


def check(term, found, expected, connection):
    if isinstance(expected, str):
        assert isinstance(found, str) and expected in found, (term, found)
        return
    data, new = (it.assign(term=expected(it).astype(float)) for it in (DATA, NEW))
    right = cholla.Model(data, "np.log(value) ~ term", cluster=connection).predict(POINT, new).mean
    assert not isinstance(found, str), (term, found)
    np.testing.assert_allclose(found, right, atol=1e-7, err_msg=term)


def in_python(folder, term, connection, **options):
    try:
        model = cholla.Model(folder / "data.csv", f"np.log(value) ~ {term}", cluster=connection, **options)
        return model.predict(POINT, folder / "new.csv").mean
    except cholla.InvalidInput as refusal:
        return str(refusal)


@pytest.mark.parametrize("term", IN_PYTHON)
def test_python(term, folder, connection):
    check(term, in_python(folder, term, connection), IN_PYTHON[term], connection)


def test_the_options_that_refusals_name(folder, connection):
    for term, reading, column in (
        ("month", {"padded": "numbers"}, lambda it: it.month),
        ("I(month.isin([6, 7, 8]))", {"padded": "numbers"}, is_summer),
        ("I(utc.str[8:10] == '09')", {"dates": "none"}, is_ninth),
    ):
        check(term, in_python(folder, term, connection, reading=reading), column, connection)


@pytest.mark.parametrize("read", ["identity", "cholla_read"])
def test_r(read, folder, cluster, connection, run, r_library):
    """In a session whose zone is west of Greenwich, where a midnight of UTC falls on the day before."""
    (folder / "terms.json").write_text(json.dumps(list(IN_R)))
    code = f"""library(cholla); data <- {read}("data.csv"); new <- {read}("new.csv")
    map <- function(term) predict(cholla(as.formula(paste("log(value) ~", term)), data, fixed = {R_POINT}), new)$mean
    tried <- function(term) tryCatch(map(term), cholla_invalid_input = conditionMessage)
    cat(jsonlite::toJSON(lapply(jsonlite::read_json("terms.json"), tried), auto_unbox = TRUE, digits = NA))"""
    variables = {"R_LIBS": r_library, "CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
    answers = json.loads(run("Rscript", "-e", code, cwd=folder, TZ="America/Denver", **variables))
    for (term, expected), found in zip(IN_R.items(), answers, strict=True):
        check(term, found, expected, connection)


def test_a_script_of_r_computes_with_padded_months(folder, cluster, run, r_library):
    code = """month <- cholla::cholla_read("data.csv")$month
    sought <- compiler::cmpfun(function(x) sum(!is.na(match(month, "06"))))
    cat(sum(month %in% 6:8), sum(month > 6), sum(month == "06"), sought(1), sum(month + 1), mean(month) * 80)"""
    variables = {"R_LIBS": r_library, "CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
    month, found = DATA.month, run("Rscript", "-e", code, cwd=folder, **variables).split()
    right = [it.sum() for it in (is_summer(DATA), month > 6, month == 6, month == 6, month + 1, month)]
    assert list(map(int, found)) == right


def test_a_base_level_keeps_its_zeros(folder, connection):
    named, plain = (in_python(folder, it, connection) for it in ("C(state, contr.treatment('06'))", "C(state)"))
    np.testing.assert_allclose(named, plain, atol=1e-7)


def test_the_shell_asks_what_a_padded_covariate_is(folder, cluster, connection):
    def loglik(*flags):
        words = ["loglik", folder / "data.csv", "--server", cluster.urls[0], *as_flags(POINT), "--intercept", "--json"]
        return json.loads(shell(*words, *flags, env={"CHOLLA_TOKEN": cluster.token}).stdout)

    refusal = loglik("--covariates", "month")["error"]["message"]
    assert "say --padded numbers, or name the column in --factors" in refusal
    for flags, term in (["--covariates", "month", "--padded", "numbers"], "month"), (["--covariates", "x"], "x"):
        right = cholla.Model(DATA, f"value ~ {term}", cluster=connection).loglik(POINT)
        assert loglik(*flags)["loglik"] == pytest.approx(right, rel=2e-8)


def test_a_mistyped_date_is_refused_and_not_taken_for_text(connection):
    table = written(DATA, "%Y-%m-%d").assign(x=DATA.x, value=DATA.value)
    table.loc[4, "day"] = "2024-02-30"
    with pytest.raises(cholla.InvalidInput, match="row 5, column 'day': '2024-02-30' is not a date"):
        cholla.Model(table, "value ~ I(day > '2024-03-09')", cluster=connection)
