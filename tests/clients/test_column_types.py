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
            "iso": day,
            "code": np.resize(["01.1", "02.5", "10.1"], rows),
        }
    )


DATA, NEW = drawn(80, 1), drawn(20, 2)


def written(table, day):
    padded = {name: table[name].map(f"{{:0{width}}}".format) for name, width in (("x", 4), ("value", 4), ("month", 2))}
    forms = {"day": day, "when": f"{day} %H:%M", "local": "%FT%T+10:00", "utc": "%FT%TZ", "iso": "%F"}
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
    "I(month * 2)": lambda it: it.month,
    "I(12 - Q('month'))": lambda it: it.month,
    "I(month > 6)": lambda it: it.month > 6,
    "np.sin(month)": lambda it: np.sin(it.month),
    "I(h + (month == 6))": lambda it: it.h + (it.month == 6),
    "I(h + (county // 12 == month))": lambda it: it.h + (it.month == it.county // 12),
    "I(month.isin([6, 7, 8]))": is_summer,
    "I(month.isin(range(6, 9)))": is_summer,
    "I(county == '36')": lambda it: it.county == 36,
    "I(county.isin(['36']))": lambda it: it.county == 36,
    "I(h + (state + month == '0106'))": lambda it: it.h + ((it.state == "01") & (it.month == 6)),
    "I(day.isin(['2024-03-09']))": is_ninth,
    "I(iso.str[5:] == '03-09')": is_ninth,
    "I(utc.str[11:13].astype(int))": lambda it: it.when.dt.hour,
    "I(day == '09/03/2024')": "a date that is given as text",
    "I(h + (when == '2024-03-09T12:00Z'))": "a date that is given as text",
    "I(h + day.map(lambda it: it == '2024-03-09'))": "a date that is given as text",
    "I(h + (day.dt.date == '2024-03-09'))": "a date that is given as text",
    "I(h + (day.astype(str) == '09/03/2024'))": "a date that is given as text",
    "I(day.str[3:5] == '03')": "'day' holds dates",
    "month": "may be codes or numbers",
    "I(month)": "month.astype(int)",
    "I(month + state)": "month.astype(int)",
    "I(month ** 40 / 1e43)": "what its integers cannot hold",
    "I(h + np.isin(month, [6, 7]))": "month.astype(int)",
    "I(h + month.map(lambda it: it in (6, 7)))": "month.astype(int)",
    "np.where(h > 0.5, month, 0)": "month.astype(int)",
    "I(h + (state == '6'))": "with all their zeros",
    "I(h + (code == '01.1'))": "with a decimal mark are numbers",
    "I(h + (day.astype(str).str[:2] == '09'))": "their text as it is written",
    "I(h + day.map(lambda it: f'{it}'[:2] == '09'))": "their text as it is written",
    "I(h + utc.str.contains('T12'))": "their text as it is written",
    "C(state, contr.treatment(6))": "state.astype(int)",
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
    'I(strptime(when, "%d/%m/%Y %H:%M")$hour)': lambda it: it.when.dt.hour,
    'as.numeric(as.POSIXct(when, format = "%d/%m/%Y"))': lambda it: it.day.dt.day,
    "scale(month)": lambda it: it.month,
    "cut(month, c(0, 6, 12))": lambda it: it.month > 6,
    'I(h + (county == "036"))': lambda it: it.h + (it.county == 36),
    'I(h + (format(day, "%d") == 9))': lambda it: it.h + is_ninth(it),
    'as.numeric(strftime(when, "%H"))': lambda it: it.when.dt.hour,
    'as.POSIXlt(when, tz = "Asia/Tokyo")$hour': lambda it: it.when.dt.hour,
    'I(factor(code, levels = c("01.1", "02.5", "10.1")) == "01.1")': lambda it: it.code == "01.1",
    "I(factor(month, levels = 1:12) == '6')": lambda it: it.month == 6,
    'I(h + (code == "01.1"))': "with a decimal mark are numbers",
    'I(h + (state == "6"))': "write it with its zeros",
    'I(h + startsWith(as.character(day), "09"))': "`day` holds dates",
    'I(h + grepl("T12", utc))': "`utc` holds dates",
    'I(day == "09/03/2024")': "write that as 2024-01-31",
    'I(h + (as.character(day) == "09/03/2024"))': "write that as 2024-01-31",
    'I(h + (substr(day, 1, 2) == "09"))': "`day` holds dates",
    "month": "may be codes or numbers",
    "I(month)": "as.numeric(month)",
    "ifelse(h > 0.5, month, 0)": "as.numeric(month)",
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


def in_r(code, folder, cluster, run, r_library):
    """The value of some code, or the words of its refusal, in a session west of Greenwich."""
    code = f"""library(cholla); point <- {R_POINT}; tried <- function(it) tryCatch(it, error = conditionMessage)
    cat(jsonlite::toJSON(tried(local({{ {code} }})), auto_unbox = TRUE, digits = NA))"""
    variables = {"R_LIBS": r_library, "CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
    return json.loads(run("Rscript", "-e", code, cwd=folder, TZ="America/Denver", **variables))


def test_a_users_own_functions_of_r(folder, cluster, connection, run, r_library):
    terms = {
        "late(when)": is_late,
        "later(when)": lambda it: it.day >= "2024-03-09",
        "sapply(month, function(it) it > 6)": lambda it: it.month > 6,
        "ninth(day)": "`day` holds dates",
    }
    code = f"""late <- function(it) it >= "2024-03-09T12:00"; ninth <- function(it) substr(it, 1, 2) == "09"
    since <- function(it, day) it >= as.Date(day); later <- function(it) since(it, "2024-03-09")
    loglik <- function(term) cholla_likelihood(as.formula(sprintf("value ~ I(h + %s)", term)), "data.csv")(point)
    lapply(c({json.dumps(list(terms))[1:-1]}), function(it) tried(as.double(loglik(it))))"""
    for (term, expected), found in zip(terms.items(), in_r(code, folder, cluster, run, r_library), strict=True):
        if isinstance(expected, str):
            assert expected in str(found), term
        else:
            right = cholla.Model(DATA.assign(term=DATA.h + expected(DATA)), "value ~ term", cluster=connection)
            assert found == pytest.approx(right.loglik(POINT), rel=2e-8), term


def test_r_merges_no_codes_with_numbers(folder, cluster, run, r_library):
    code = """data <- cholla_read("data.csv"); numbers <- data.frame(state = c(1, 6, 36, 48))
    text <- data.frame(state = sprintf("%02d", numbers$state))
    list(tried(nrow(merge(data, numbers))), tried(nrow(merge(numbers, data))), nrow(merge(data, text)))"""
    *refusals, rows = in_r(code, folder, cluster, run, r_library)
    assert all("as.numeric()" in str(it) for it in refusals) and rows == len(DATA)


def test_new_sites_may_lack_zeros_that_make_no_difference(folder, cluster, connection, run, r_library):
    pd.read_csv(folder / "new.csv").to_csv(folder / "bare.csv", index=False)

    def from_python(term):
        model = cholla.Model(folder / "data.csv", f"np.log(value) ~ {term}", cluster=connection)
        return model.predict(POINT, folder / "bare.csv").mean

    def from_r(term):
        code = f'predict(cholla(log(value) ~ {term}, "data.csv", fixed = point), "bare.csv")$mean'
        return in_r(code, folder, cluster, run, r_library)

    for found in from_python("np.sin(month)"), from_r("sin(month)"):
        check("sin(month)", found, lambda it: np.sin(it.month), connection)
    assert "but for leading zeros" in from_r('I(substr(month, 1, 1) == "1")')
    with pytest.raises(cholla.InvalidInput, match="but for leading zeros"):
        from_python("I(month.str[0] == '1')")


def test_a_base_level_keeps_its_zeros(folder, connection):
    named, plain = (in_python(folder, it, connection) for it in ("C(state, contr.treatment('06'))", "C(state)"))
    np.testing.assert_allclose(named, plain, atol=1e-7)
    as_number = in_python(folder, "C(state, contr.treatment(6))", connection, reading={"padded": "numbers"})
    np.testing.assert_allclose(as_number, plain, atol=1e-7)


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
