"""A short run of the search in `tests/combinations`, from a fixed seed."""

import sys
from pathlib import Path


def test_no_combination_of_features_gives_a_wrong_answer(run, r_library):
    """`r_library` skips this where R is missing."""
    log = run(sys.executable, "-m", "combinations", "--seed=4", "--cases=24", cwd=Path(__file__).parents[1])
    assert "0 of 24 cases were wrong" in log


def test_an_anisotropic_fit_finds_the_same_peak_in_any_order_of_the_rows(run, r_library):
    """From one start, shuffled rows led to a peak that was lower by 40."""
    log = run(sys.executable, "-m", "combinations", "--seed=62876981", "--case=437", cwd=Path(__file__).parents[1])
    assert "0 of 1 cases were wrong" in log


def test_a_fit_whose_peak_is_the_tip_at_isotropy_converges(run, r_library):
    """It tried one point beside the tip five times, and gave up."""
    log = run(sys.executable, "-m", "combinations", "--seed=60106351", "--case=323", cwd=Path(__file__).parents[1])
    assert "0 of 1 cases were wrong" in log


def test_no_combination_with_random_effects_gives_a_wrong_answer(run, r_library):
    cases = map(str, range(30, 36))
    log = run(sys.executable, "-m", "combinations", "--seed=4", "--case", *cases, cwd=Path(__file__).parents[1])
    assert "0 of 6 cases were wrong" in log
