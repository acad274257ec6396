"""A short run of the search in `tests/own_optimizers`, from a fixed seed."""

import sys
from pathlib import Path


def test_an_optimizer_that_reaches_the_dense_peak_reaches_ours(run, r_library):
    """`r_library` skips this where R is missing."""
    log = run(
        sys.executable, "-m", "own_optimizers", "--seed=1", "--cases=10", "--rows=500", cwd=Path(__file__).parents[1]
    )
    assert "0 missed" in log and " 0 reached" not in log
