"""What Python and R show of a fit that stands still."""

import shutil
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import cholla
import pytest

STALL = "a tile from a silent node"


def test_python_says_what_a_fit_waits_for(capsys):
    running = {"state": "running", "ended": 3, "loglik": -1.0}
    answers = [running, running, running | {"waiting_for": STALL}, running | {"state": "cancelled"}]

    def request(*_):
        time.sleep(0.15)  # A bar is drawn at most ten times a second.
        return answers.pop(0)

    with pytest.raises(cholla.errors.Cancelled):
        cholla.Model._follow(SimpleNamespace(cluster=SimpleNamespace(request=request)), "1", True)
    assert f"waiting for {STALL}" in capsys.readouterr().err


@pytest.mark.skipif(not shutil.which("Rscript"), reason="needs R")
def test_r_says_once_what_a_fit_waits_for():
    code = f"""source("fit.R"); source("series.R"); stop_if_failed <- identity
        stalled <- list(id = "1", state = "running", ended = 3, loglik = -1, waiting_for = "{STALL}")
        answers <- list(stalled, stalled, list(state = "done"))
        request <- function(...) {{ on.exit(answers <<- answers[-1]); answers[[1]] }}
        follow(NULL, stalled, TRUE)"""
    done = subprocess.run(["Rscript", "-e", code], cwd=Path(__file__).parents[2] / "clients/r/R", capture_output=True, text=True, check=True)
    assert done.stderr.count(f"waiting for {STALL}") == 1 and "start" not in done.stderr
