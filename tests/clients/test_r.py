"""`R CMD check`, which runs the package's examples, and each file of its tests, among them the comparison with fields."""

import shutil
from pathlib import Path

import pytest

TESTS = Path(__file__).parents[2] / "clients/r/tests"


def test_the_package_checks_clean(run, r_library, tmp_path):
    run("R", "CMD", "build", Path(__file__).parents[2] / "clients/r", cwd=tmp_path)
    # With no repositories, the check does not look for one on the network.
    (tmp_path / "profile").write_text("options(repos = character())\n")
    [source] = tmp_path.glob("*.tar.gz")
    log = run("R", "CMD", "check", "--no-manual", "--no-tests", source, cwd=tmp_path, R_PROFILE_USER=tmp_path / "profile")
    assert "Status: OK" in log, log


@pytest.mark.own_job
@pytest.mark.parametrize("name", sorted(file.stem.removeprefix("test-") for file in TESTS.glob("testthat/test-*.R")))
def test_the_packages_tests_pass(run, r_library, tmp_path, name):
    code = f'library(testthat); library(cholla); test_check("cholla", filter = "^{name}$")'
    log = run("Rscript", "--vanilla", "-e", code, cwd=shutil.copytree(TESTS, tmp_path / "tests"), R_LIBS=r_library)
    assert "FAIL 0" in log and "SKIP 0" in log and "PASS 0" not in log, log
