"""The clients wait for an evaluation by its stamp, since its seq may come again after a recovery."""

import shutil
import subprocess
from pathlib import Path
from types import SimpleNamespace

import pytest
from cholla.series import Series

POLL = "/v1/fits/7/evaluations/0?wait=1&stamp=1799532148123"


def test_python_sends_the_stamp():
    saved, paths = {"seq": 0, "state": "saved", "parameters": {}}, []
    answers = [{"id": "7", "n": 9}, saved | {"stamp": 1799532148123, "state": "queued"}, saved]
    cluster = SimpleNamespace(request=lambda _, path, *body: paths.append(path) or answers.pop(0))
    assert Series(cluster, "3").run([{}], 1, False) == [saved] and paths[-1] == POLL


@pytest.mark.skipif(not shutil.which("Rscript"), reason="needs R")
def test_r_sends_the_stamp():
    code = """source("series.R")
        for (stamp in list(1799532148123, NULL)) {
          request <- function(cluster, verb, path, ...) list(seq = 0, stamp = stamp, state = "saved", path = path)
          writeLines(run_series(NULL, "/v1/fits/7/evaluations", list(1), 1)[[1]]$path)
        }"""
    sources = Path(__file__).parents[2] / "clients/r/R"
    done = subprocess.run(["Rscript", "-e", code], cwd=sources, capture_output=True, text=True, check=True)
    assert done.stdout.split() == [POLL, POLL.split("&")[0]]
