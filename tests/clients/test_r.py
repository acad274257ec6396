"""`R CMD check`, which runs the package's examples and tests, among them the comparison with fields."""

from pathlib import Path


def test_the_package_checks_clean(run, r_library, tmp_path):
    run("R", "CMD", "build", Path(__file__).parents[2] / "clients/r", cwd=tmp_path)
    # With no repositories, the check does not look for one on the network.
    (tmp_path / "profile").write_text("options(repos = character())\n")
    [source] = tmp_path.glob("*.tar.gz")
    log = run("R", "CMD", "check", "--no-manual", source, cwd=tmp_path, R_PROFILE_USER=tmp_path / "profile")
    assert "Status: OK" in log, log
    assert "SKIP 0" in (tmp_path / "cholla.Rcheck/tests/testthat.Rout").read_text()
