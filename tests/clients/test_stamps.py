"""A seq that comes again after a recovery is not taken for the lost evaluation, even at the same parameters."""

import shutil
import subprocess
from pathlib import Path
from types import SimpleNamespace

import cholla
import pytest
from cholla.series import Series


def test_python_refuses_an_answer_with_another_stamp():
    def run(stamp):
        queued = {"seq": 0, "stamp": 5, "state": "queued", "parameters": {"range": 1}}
        answers = [{"id": "7", "n": 9}, queued, queued | {"stamp": stamp, "state": "saved"}]
        cluster = SimpleNamespace(request=lambda *_: answers.pop(0), cancel=lambda _: None)
        return Series(cluster, "3").run([{}], 1, False)

    assert run(5)[0]["state"] == "saved"
    with pytest.raises(cholla.errors.Unavailable, match="recovered"):
        run(6)


@pytest.mark.skipif(not shutil.which("Rscript"), reason="needs R")
def test_r_refuses_an_answer_with_another_stamp():
    code = """source("series.R"); cancel <- function(...) NULL; refuse <- function(code, why) stop(why)
        for (stamp in 5:6) {
          request <- function(to, verb, ...) list(seq = 0, stamp = if (verb == "GET") stamp else 5, state = "saved")
          cat(tryCatch(run_series(NULL, "fit", list(1), 1)[[1]]$state, error = conditionMessage), "\\n")
        }"""
    sources = Path(__file__).parents[2] / "clients/r/R"
    done = subprocess.run(["Rscript", "-e", code], cwd=sources, capture_output=True, text=True, check=True)
    same, other = done.stdout.splitlines()
    assert "saved" in same and "recovered" in other
