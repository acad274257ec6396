"""One file means one thing at the shell, in Python and in R: what docs/data.md says. Each is held against a dense solution."""

import gzip
import json
import uuid
import warnings
from dataclasses import dataclass
from decimal import Decimal

import cholla
import numpy as np
import pandas as pd
import pyarrow
import pyarrow.parquet
import pytest
from cluster import BINARY, as_flags
from cluster import cholla as shell
from scipy.spatial.distance import cdist

POINT = {"variance": 1.0, "range": 0.3, "smoothness": 0.5, "nugget": 0.1}
ROWS, NEW = 60, 6
TABLE = pd.DataFrame(np.random.default_rng(1).random((ROWS + NEW, 3)), columns=["x", "y", "value"])
DEPTHS = [k / 2 for k in range(1, 21)]


@dataclass
class Case:
    """The column `c` has this `role`. It `means` these numbers or labels in turn, with None for a gap. Or `means` is
    some words of the refusal. Without a file of `new` sites, only the log-likelihood is asked for."""

    data: bytes
    role: str
    means: list | str
    new: bytes | None = None
    new_means: list | None = None
    intercept: bool = True

    @property
    def point(self):
        return POINT | ({"time_range": 2} if self.role == "time" else {})

    @property
    def marks(self):
        """As both clients name them."""
        return {"time": {"time": "c", "covariance": "spacetime"}, "replicate": {"replicate": "c"}}.get(self.role, {})


def in_turn(cells, count):
    return [cells[row % len(cells)] for row in range(count)]


def csv(cells, new=False, end="\n", header="x,y,value,c"):
    rows = TABLE[ROWS:] if new else TABLE[:ROWS]
    lines = [f"{x!r},{y!r},{value!r},{c}" for (x, y, value), c in zip(rows.values.tolist(), in_turn(cells, len(rows)))]
    return (end.join([header, *lines]) + end).encode()


def parquet(cells, kind=None, new=False):
    rows, file = TABLE[ROWS:] if new else TABLE[:ROWS], pyarrow.BufferOutputStream()
    columns = rows.to_dict("list") | {"c": pyarrow.array(in_turn(cells, len(rows)), kind)}
    pyarrow.parquet.write_table(pyarrow.table(columns), file)
    return file.getvalue().to_pybytes()


def noted(*notes, encoding="utf-8"):
    return csv([f"1,{note}" for note in notes], header="x,y,value,c,note").decode().encode(encoding)


PLAIN, MONTHS, SERIALS = csv(DEPTHS), ["2021.1", "2021.10", "2021.2"], [10**18 + k for k in range(3)]
PACKED, HALF, TOKYO = gzip.compress(PLAIN), len(PLAIN) // 2, pyarrow.timestamp("s", "Asia/Tokyo")
CASES = {
    "a spreadsheet's": Case(b"\xef\xbb\xbf" + csv(DEPTHS, end="\r\n", header='"x", y ,value,c'), "covariate", DEPTHS),
    "carriage returns": Case(csv(DEPTHS, end="\r"), "covariate", DEPTHS),
    "blank lines": Case(b"\n" + csv(DEPTHS, end="\n\n \n"), "covariate", DEPTHS),
    "no last line break": Case(PLAIN[:-1], "covariate", DEPTHS),
    "gzip in two parts": Case(gzip.compress(PLAIN[:HALF]) + gzip.compress(PLAIN[HALF:]), "covariate", DEPTHS),
    "gzip cut in half": Case(PACKED[: len(PACKED) // 2], "covariate", "cut short"),
    "gzip without its end": Case(PACKED[:-3], "covariate", "cut short"),
    "gzip with a wrong sum": Case(PACKED[:-8] + bytes(4) + PACKED[-4:], "covariate", "damaged"),
    "cut in a row": Case(PLAIN[:-30], "covariate", "row 60 has"),
    "cut in a quote": Case(csv(['"clay"', '"sand"'])[:-3], "covariate", "row 60, column 4"),
    "trailing commas": Case(csv(["1,", "2,"]), "covariate", [1, 2]),
    "a trailing comma in some rows": Case(csv(["1,", "2"]), "covariate", "row 1 has 5 columns"),
    "row names without a heading": Case(csv(["1,3", "2,4"]), "covariate", "row 1 has 5 columns"),
    "unnamed columns": Case(csv(["1,,", "2,,"], header="x,y,value,c,,"), "covariate", [1, 2]),
    "a name twice": Case(csv(["1,2", "2,1"], header="x,y,value,c,c"), "covariate", "two columns are named"),
    "inches": Case(noted('6" pipe', "ok", "ok"), "replicate", ["1"]),
    "ditto marks": Case(noted('"', "ok"), "replicate", "row 1, column 5"),
    "notes of two lines": Case(noted('"wet,\r\nor ""dry"""', "ok"), "replicate", ["1"]),
    "notes in another encoding": Case(noted("глина", encoding="cp1251"), "replicate", ["1"]),
    "labels in another encoding": Case(csv(["глина", "песок"]).decode().encode("cp1251"), "replicate", "UTF-8"),
    "labels in UTF-8": Case(csv(["глина", '"пе,сок"']), "covariate", ["a", "b"], parquet(["пе,сок"], new=True), ["b"]),
    "spaces and quotes": Case(csv(["a", " a ", '"a"', '"b""c"', 'b"c']), "covariate", ["a", "a", "a", "b", "b"]),
    "gaps among numbers": Case(csv([1, "NULL", 2.5, "n/a", "", "nan", 4]), "covariate", [1, None, 2.5, None, None, None, 4]),
    "gaps among words": Case(csv(["None", "NA", "Nan", "", "N/A"]), "covariate", ["a", None, "b", None, None]),
    "a word that may be a gap": Case(csv(["clay", "null"]), "covariate", "row 2, column"),
    "a word for a gap at new sites": Case(csv(["none", "low"]), "covariate", ["a", "b"], csv(["none"], new=True), ["a"]),
    "gaps among numbered replicates": Case(csv([1, 2, "null"]), "replicate", ["a", "b", None]),
    "a replicate called none": Case(csv(["some", "none"]), "replicate", ["a", "b"]),
    "a mistake among numbers": Case(csv([1, 2, "?"]), "covariate", "row 3, column"),
    "hexadecimal": Case(csv([1, 2, "0x10"]), "covariate", "row 3, column"),
    "a mistake at new sites": Case(PLAIN, "covariate", "row 2, column", csv([1, "?"], new=True)),
    "numbers and words": Case(csv([1, 2, "3b"]), "factor", ["a", "b", "c"], csv([2, 1], new=True), ["b", "a"]),
    "codes with a gap": Case(csv([1, 2]), "factor", ["a", "b"], csv(["2.0", ""], new=True), ["b", None]),
    "codes as doubles": Case(parquet([1.0, 100000.0]), "factor", ["a", "b"], csv([100000], new=True), ["b"]),
    "leading zeros": Case(csv(["01", "1", "001"]), "factor", ["a", "b", "c"], csv(["001"], new=True), ["c"]),
    "a number in two ways": Case(csv(["1", "2", "1.0"]), "replicate", "one label or two"),
    "months": Case(csv(MONTHS), "replicate", MONTHS, csv(MONTHS[1:2], new=True), MONTHS[1:2]),
    "months as levels": Case(csv(MONTHS), "factor", MONTHS, csv(MONTHS[1:2], new=True), MONTHS[1:2]),
    "an unknown month": Case(csv(MONTHS[::2]), "replicate", "2021.10", csv(MONTHS[1:2], new=True)),
    "serials": Case(csv([*SERIALS, ""]), "replicate", [*"abc", None], parquet(SERIALS[1:], new=True), [*"bc"]),
    "serials in Parquet": Case(parquet([*SERIALS, None]), "factor", [*"abc", None], csv(SERIALS[1:], new=True), [*"bc"]),
    "truths": Case(csv(["TRUE", "FALSE"]), "covariate", [*"ab"], parquet([False, True], new=True), [*"ba"], intercept=False),
    "truths with a gap": Case(parquet([True, False, None]), "covariate", [*"ab", None], csv(["True"], new=True), ["a"]),
    "no intercept": Case(csv([*"abc"]), "covariate", [*"abc"], csv([*"ca"], new=True), [*"ca"], intercept=False),
    "decimals": Case(parquet([*map(Decimal, DEPTHS), None]), "covariate", [*DEPTHS, None], csv([0.25], new=True), [0.25]),
    "digits stored as text": Case(parquet(MONTHS), "covariate", MONTHS, csv(MONTHS[1:2], new=True), MONTHS[1:2]),
    "stored text with a mistake": Case(parquet([*map(str, DEPTHS), "?"]), "covariate", "row 21, column"),
    "stored text with gaps": Case(parquet(["NA", " EU", "EU", "", None]), "covariate", [*"abb", None, None]),
    "bytes": Case(parquet([bytes([k, 255]) for k in range(3)]), "replicate", [*"abc"]),
    "UUIDs": Case(parquet([uuid.UUID(int=k).bytes for k in range(3)], pyarrow.binary(16)), "replicate", [*"abc"]),
    "nanoseconds": Case(parquet([0, 1, 10**15], pyarrow.timestamp("ns")), "covariate", [*"abc"]),
    "dates around 1970": Case(csv(["1969-12-31T18:00:00Z", "1970-01-02T00:00:00Z"]), "time", [0, 1.25]),
    "a century with no leap day": Case(csv(["2100-02-28", "2100-03-01"]), "time", [0, 1]),
    **{f"no such day as {it}": Case(csv(["2021-01-13", it]), "time", "row 2, column") for it in ("2100-02-29", "2021-00-01", "2021-13-01")},
    "dates": Case(csv(["2020-02-28", "2020-03-01T12:00:00Z", "NA"]), "time", [0, 2.5, None], csv(["2020-02-29"], new=True), [1]),
    "stored dates": Case(parquet([0, 2], pyarrow.date32()), "time", [0, 2], csv(["1970-01-02"], new=True), [1]),
    "times of day": Case(parquet([0, 10**9, 10**13], pyarrow.time64("ns")), "covariate", [*"abc"]),
    "stored moments": Case(parquet([0, 43_200 * 10**9], pyarrow.timestamp("ns", "Asia/Tokyo")), "time", [0, 0.5]),
    "dates in doubt": Case(csv(["2020-02-28", "03/01/2020"]), "time", "row 2, column"),
    "numbers for dates": Case(csv(["2020-02-28", "2020-03-01"]), "time", "row 1, column", csv([1], new=True)),
    "spaces before the header": Case(b" \n" + PLAIN, "covariate", DEPTHS),
    "a zero in a late note": Case(noted(*["ok"] * 59, "\0"), "replicate", "has a zero byte"),
    "stored numbers for padded codes": Case(csv(["01", "02"]), "factor", [*"ab"], parquet([2], new=True), ["b"]),
    "padded codes for stored numbers": Case(parquet([0.5, 2.0]), "replicate", [*"ab"], csv(["0.50"], new=True), ["a"]),
    "a stored number for two months": Case(csv(MONTHS), "factor", "2021.1", parquet([2021.10], new=True)),
    "serials stored as doubles": Case(parquet([1e18, 2e18]), "replicate", "lost digits"),
    "serials as doubles at new sites": Case(csv(SERIALS), "replicate", "row 1, column", parquet([1e18], new=True)),
    "decimal commas": Case(csv([f'"{it}"'.replace(".", ",") for it in DEPTHS]), "covariate", "decimal comma"),
    "percentages": Case(csv([f"{it} %" for it in range(20)]), "covariate", "row 11, column"),
    "a few percentages": Case(csv(["10%", "20%"]), "covariate", [*"ab"]),
    "measurements stored as text": Case(parquet([*map(str, DEPTHS)]), "covariate", "row 11, column"),
    "codes stored as text": Case(parquet([f"{it:02}" for it in range(12)]), "covariate", [*"abcdefghijkl"]),
    "a zone only at new sites": Case(csv(["1970-01-01", "1970-01-03"]), "time", [0, 2], parquet([86_400], TOKYO, new=True), [1]),
    "a zone only in the data": Case(parquet([0, 172_800], TOKYO), "time", [0, 2], parquet([1], pyarrow.date32(), new=True), [15 / 24]),
    "a cut Parquet file": Case(parquet(DEPTHS)[:-20], "covariate", "cannot be read"),
}


def dense(case):
    """The log-likelihood, and then any means at the new sites."""
    c = pd.Series(in_turn(case.means, ROWS) + in_turn(case.new_means or [None], NEW))
    table, c = TABLE[c.notna()], c.dropna()
    sigma, design = np.exp(-cdist(table[["x", "y"]], table[["x", "y"]]) / 0.3), np.ones((len(c), 1))
    if case.role == "time":
        sigma = np.exp(-cdist(*[np.column_stack([table.x / 0.3, table.y / 0.3, c / 2])] * 2))
    elif case.role == "replicate":
        sigma *= np.equal.outer(*[c.to_numpy(str)] * 2)
    else:
        design = np.column_stack([design, c]) if pd.api.types.is_numeric_dtype(c) else pd.get_dummies(c).to_numpy(float)
    old = table.index < ROWS
    values, inverse = table.value[old].to_numpy(), np.linalg.inv(sigma[old][:, old] + 0.1 * np.eye(old.sum()))
    coefficients = np.linalg.solve(design[old].T @ inverse @ design[old], design[old].T @ inverse @ values)
    residual, means = values - design[old] @ coefficients, np.full(NEW, np.nan)
    means[table.index[~old] - ROWS] = design[~old] @ coefficients + sigma[~old][:, old] @ inverse @ residual
    loglik = (np.linalg.slogdet(inverse)[1] - old.sum() * np.log(2 * np.pi) - residual @ inverse @ residual) / 2
    return [loglik, *(means if case.new else [])]


@pytest.fixture(scope="module")
def paths(tmp_path_factory):
    folder = tmp_path_factory.mktemp("files")

    def written(name, contents):
        path = folder / f"{name}.{'parquet' if contents.startswith(b'PAR1') else 'csv.gz' if contents[0] == 0x1F else 'csv'}"
        path.write_bytes(contents)
        return str(path)

    return {name: (written(nth, it.data), it.new and written(f"new{nth}", it.new)) for nth, (name, it) in enumerate(CASES.items())}


def formula(case, declare):
    term = {"covariate": "c", "factor": f"{declare}(c)"}.get(case.role, "1")
    return f"value ~ {'' if case.intercept else '0 + '}{term}"


def check(case, found):
    if isinstance(case.means, str):
        assert isinstance(found, str) and case.means in found, found
    else:
        assert not isinstance(found, str), found
        assert np.array(found, float) == pytest.approx(np.array(dense(case)), abs=1e-5, nan_ok=True)


@pytest.mark.parametrize("name", CASES)
def test_at_the_shell(name, paths, cluster):
    case, (data, new) = CASES[name], paths[name]
    flags = [data, {"covariate": "--covariates", "factor": "--factors"}.get(case.role, f"--{case.role}"), "c"]
    flags += ["--covariance=spacetime", "--with=time_range=2"] if case.role == "time" else []
    flags += ["--intercept" if case.intercept else "--no-intercept", "--drop-missing", "--json", "--server", cluster.urls[0]]
    command = ["predict", "--at", new] if new else []
    answers = [
        json.loads(shell(*it, *flags, *as_flags(POINT), env={"CHOLLA_TOKEN": cluster.token}).stdout)
        for it in (["loglik"], command)
        if it
    ]
    errors = [it["error"]["message"] for it in answers if "error" in it]
    check(case, errors[0] if errors else [answers[0]["loglik"], *(answers[1]["prediction"]["mean"] if new else [])])


@pytest.mark.parametrize("name", CASES)
def test_in_python(name, paths, connection):
    case, (data, new) = CASES[name], paths[name]
    ways = [{"value": formula(case, "C"), **case.marks}]
    for way in ways + [{"covariates": "c", "intercept": case.intercept}] * (case.role == "covariate"):
        with warnings.catch_warnings():
            warnings.simplefilter("ignore", cholla.DataWarning)
            try:
                model = cholla.Model(data, **way, drop_missing=True, cluster=connection)
                found = [model.loglik(case.point), *(model.predict(case.point, new).mean if new else [])]
            except cholla.InvalidInput as error:
                found = str(error)
        check(case, found)


IN_R = """
library(cholla)
ask <- function(case) tryCatch(cholla_invalid_input = conditionMessage, {
  fit <- do.call(cholla, c(list(as.formula(case$formula), case$data, fixed = unlist(case$point)), case$marks))
  as.list(c(fit$loglik, if (!is.null(case$new)) predict(fit, case$new)$mean))
})
answers <- lapply(jsonlite::read_json("cases.json"), function(case) tryCatch(ask(case), error = function(error) list(crash = toString(error))))
cat(jsonlite::toJSON(answers, auto_unbox = TRUE, digits = NA, na = "null"))
"""


@pytest.fixture(scope="module")
def answers_of_r(paths, cluster, run, r_library, tmp_path_factory):
    folder, asked = tmp_path_factory.mktemp("r"), {}
    for name, case in CASES.items():
        asked[name] = {"formula": formula(case, "factor"), "marks": case.marks}
        asked[name] |= {"data": paths[name][0], "new": paths[name][1], "point": case.point}
    (folder / "cases.json").write_text(json.dumps(asked))
    (folder / "ask.R").write_text(IN_R)
    variables = {"R_LIBS": r_library, "CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token, "CHOLLA_BIN": BINARY}
    return json.loads(run("Rscript", "ask.R", cwd=folder, **variables))


@pytest.mark.parametrize("name", CASES)
def test_in_r(name, answers_of_r):
    check(CASES[name], answers_of_r[name])


@pytest.mark.parametrize("unit, in_a_second", [("s", 1), ("ms", 10**3), ("us", 10**6), ("ns", 10**9)])
def test_durations_are_seconds_at_the_shell_in_any_unit(unit, in_a_second, cluster, tmp_path):
    seconds, data, new = [0, 10, -3, None, 200], tmp_path / "data.parquet", tmp_path / "new.parquet"
    data.write_bytes(parquet([it and it * in_a_second for it in seconds], pyarrow.duration(unit)))
    new.write_bytes(parquet([-50, 1500, 20_000], pyarrow.duration("ms"), new=True))
    flags = ["--covariates=c", "--drop-missing", "--json", "--server", cluster.urls[0], *as_flags(POINT)]
    done = shell("predict", data, "--at", new, *flags, env={"CHOLLA_TOKEN": cluster.token})
    right = dense(Case(b"", "covariate", seconds, new.read_bytes(), [-0.05, 1.5, 20]))[1:]
    assert json.loads(done.stdout)["prediction"]["mean"] == pytest.approx(right, abs=1e-5)


def test_a_fit_with_no_intercept_keeps_every_level_and_an_older_one_its_reference(paths, cluster, tmp_path):
    def ask(*arguments):
        done = shell(*arguments, "--json", "--server", cluster.urls[0], env={"CHOLLA_TOKEN": cluster.token})
        return json.loads(done.stdout)

    data, saved = paths["no intercept"][0], tmp_path / "fit.json"
    fit = ask("fit", data, "--no-intercept", "--covariates=c", "--fix", ",".join(f"{k}={v}" for k, v in POINT.items()))
    saved.write_text(json.dumps(fit))
    assert ask("loglik", data, "--fit", saved)["coefficients"]["names"] == ["c=a", "c=b", "c=c"]
    del fit["data"]["every_level"], fit["mean"]["covariates"][0]
    saved.write_text(json.dumps(fit))
    assert ask("loglik", data, "--fit", saved)["coefficients"]["names"] == ["c=b", "c=c"]


@pytest.mark.parametrize("name, words", [("months", "same number"), ("labels in another encoding", "UTF-8")])
def test_the_api_refuses_labels_that_it_would_merge(name, words, connection):
    fit = connection.request("POST", "/v1/fits", {"dataset": connection.upload(CASES[name].data)})["id"]
    asked = connection.request("POST", f"/v1/fits/{fit}/evaluations", {"parameters": POINT, "replicate": "c"})
    while asked["state"] not in ("saved", "failed"):
        asked = connection.request("GET", f"/v1/fits/{fit}/evaluations/0?wait=5")
    assert asked["error"]["code"] == "invalid_input" and words in asked["error"]["message"]
