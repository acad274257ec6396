"""Bad input gets an error that names the place and a remedy: never a panic, a hang or a dropped row."""

import gzip
import json
import re

import numpy as np
import pytest
from cluster import Cluster, Refused, as_flags, cholla
from samples import POINT

GOOD = b"x,y,value\n0.1,0.2,1\n0.3,0.4,-1\n"
BAD_FILES = {
    "NaN": (GOOD + b"0.5,0.6,NaN\n", "row 3, column `value`.*remove the row"),
    "NA": (GOOD + b"NA,0.6,1\n", "row 3, column `x`.*remove the row"),
    "blank": (GOOD + b"0.5,,1\n", "row 3, column `y`.*remove the row"),
    "infinite": (GOOD + b"0.5,0.6,inf\n", "row 3, column `value`.*rescale"),
    "text": (GOOD + b"0.5,0.6,\xff\x01\n", "row 3, column `value`.*not a number"),
    "zeros in a number": (GOOD + b"0.5,0.6,\xff\x00\n", "(row 3|line 4) has a zero byte"),
    "zeros at the end": (GOOD + bytes(9), "(row 3|line 4) has a zero byte"),
    "zeros in an unused column": (b"note,x,y,value\na,0,0,1\n\0\0b,1,1,2\n", "(row 2|line 3) has a zero byte"),
    "detection limit": (GOOD + b"0.5,0.6,<1.5\n", "row 3, column `value`.*is a detection limit"),
    "short row": (GOOD + b"0.5,0.6\n", "row 3 has 2 columns.*fill in"),
    "long row": (GOOD + b"0.5,0.6,1,2\n", "row 3 has 4 columns"),
    "open quote": (b'x,y,value,note\n0,0,1,"a\n1,1,2,b\n', "row 1, column 4.*close the quote"),
    "empty": (b"", "empty.*header"),
    "header only": (b"x,y,value\n", "no rows"),
    "no header": (b"0.1,0.2,1\n0.3,0.4,-1\n", "no column is named `x`"),
    "no value": (b"x,y,z\n1,2,3\n", "no column is named `value`"),
    "latitude": (b"lon,lat,value\n45,120,1\n", "row 1, column `lat`.*swapped"),
    "cut gzip": (gzip.compress(GOOD)[:-4], "gzip.*again"),
}
BAD_PARAMETERS = [
    ("variance", 0), ("variance", -1), ("variance", 1e308), ("range", 0), ("range", -0.1),
    ("smoothness", 0), ("smoothness", 10.5), ("nugget", -1e-9),
]  # fmt: skip


def command_line_error(tmp_path, contents, parameters):
    path = tmp_path / "data.csv"
    if contents is not None:
        path.write_bytes(contents)
    done = cholla("loglik", path, *as_flags(parameters), "--nodes", 1, "--json", timeout=120)
    assert done.returncode > 0 and "panicked" not in done.stderr, done.stderr
    answer = json.loads(done.stdout)
    assert "loglik" not in answer
    return answer["error"]


def api_error(cluster, contents, parameters, **fields):
    """The error, whether it turns down a request or ends the evaluation."""
    try:
        evaluation = cluster.evaluate(cluster.new_fit(cluster.upload(contents)), parameters, **fields)
    except Refused as refusal:
        assert 400 <= refusal.status < 500
        return {"code": refusal.code, "message": refusal.message, "retryable": refusal.retryable}
    assert evaluation["state"] == "failed" and "loglik" not in evaluation
    return evaluation["error"]


def check(error, code, pattern):
    assert (error["code"], error["retryable"]) == (code, False), error
    assert re.search(pattern, error["message"]), error


def uniform_csv(n):
    rows = np.random.default_rng(n).random((n, 3)).tolist()
    return b"x,y,value\n" + "".join(f"{x},{y},{value}\n" for x, y, value in rows).encode()


@pytest.mark.parametrize("name", BAD_FILES)
def test_a_bad_file_is_named(cluster, tmp_path, name):
    contents, pattern = BAD_FILES[name]
    check(api_error(cluster, contents, POINT), "invalid_input", pattern)
    check(command_line_error(tmp_path, contents, POINT), "invalid_input", pattern)


def test_a_missing_file_is_named(tmp_path):
    check(command_line_error(tmp_path, None, POINT), "invalid_input", "data.csv")


@pytest.mark.parametrize("name, value", BAD_PARAMETERS)
def test_a_bad_parameter_is_named(cluster, tmp_path, name, value):
    check(api_error(cluster, GOOD, POINT | {name: value}), "invalid_input", name)
    check(command_line_error(tmp_path, GOOD, POINT | {name: value}), "invalid_input", name)


@pytest.mark.parametrize("value", ["nan", "inf", "wide"])
def test_a_parameter_that_is_no_number_is_named(tmp_path, value):
    check(command_line_error(tmp_path, GOOD, POINT | {"range": value}), "invalid_input", "range")


@pytest.mark.parametrize("field, value", [("tile", 0), ("tile", 2**40), ("nodes", 0), ("precision", "half")])
def test_a_bad_option_is_named(cluster, field, value):
    check(api_error(cluster, GOOD, POINT, **{field: value}), "invalid_input", field)


@pytest.mark.parametrize("n", [40, 300, 301, 500])
def test_a_repeated_site_without_a_nugget_is_named(cluster, tmp_path, n):
    """Rounding leaves the pivot on either side of zero, which must not change the error."""
    contents = uniform_csv(n)
    contents += contents.splitlines()[17].rsplit(b",", 1)[0] + b",0.25\n"
    singular = POINT | {"nugget": 0}
    for error in api_error(cluster, contents, singular, tile=32), command_line_error(tmp_path, contents, singular):
        check(error, "not_positive_definite", rf"\b(17|{n + 1})\b")
        assert "nugget" in error["message"]


def test_a_matrix_too_large_is_refused_with_both_sizes(tmp_path):
    with Cluster(1, tmp_path) as cluster:
        error = api_error(cluster, uniform_csv(1_500_000), POINT, precision="double")
        check(error, "too_large", r"\d ?[KMGT]i?B.*\d ?[KMGT]i?B")
        assert cluster.evaluate(cluster.new_fit(cluster.upload(GOOD)), POINT)["state"] == "saved"


def test_a_repeated_site_is_named_where_the_whole_factor_would_not_fit(tmp_path):
    contents = uniform_csv(60_000)
    contents += contents.splitlines()[17].rsplit(b",", 1)[0] + b",0.25\n"
    with Cluster(1, tmp_path, flags=["--memory", "2GiB"]) as small:
        check(api_error(small, contents, POINT | {"nugget": 0}), "not_positive_definite", r"row 60001 .* row 17\b")
