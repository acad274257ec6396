"""A short run of the search in `tests/messy`, from a fixed seed."""

import sys
from pathlib import Path


def test_no_messy_file_or_frame_is_misread(run, r_library):
    """`r_library` skips this where R is missing."""
    log = run(sys.executable, "-m", "messy", "--seed=1", "--cases=240", cwd=Path(__file__).parents[1])
    assert "0 of 240 cases were wrong" in log


def test_rare_cases_that_a_long_run_found(run, r_library):
    """A NetCDF file's false origin in km, and Arrow's integers beside pandas' own."""
    log = run(sys.executable, "-m", "messy", "--seed=610405422", "--case", "199", "751", cwd=Path(__file__).parents[1])
    assert "0 of 2 cases were wrong" in log


def test_later_rows_may_have_one_level_of_a_factor_that_stands_for_the_intercept(run, r_library):
    log = run(sys.executable, "-m", "messy", "--seed=206226499", "--case", "110", cwd=Path(__file__).parents[1])
    assert "0 of 1 cases were wrong" in log


def test_no_export_of_a_network_or_a_spreadsheet_is_misread(run, r_library):
    log = run(sys.executable, "-m", "messy", "--exports", "--seed=1", "--cases=120", cwd=Path(__file__).parents[1])
    assert "0 of 120 cases were wrong" in log
