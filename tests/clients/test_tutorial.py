"""Runs the code of docs/tutorial.md as it is written, on the data that its first command makes."""

import json
import os
import re
import shutil
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import rasterio
from cluster import BINARY

ROOT = Path(__file__).parents[2]
PATH = os.pathsep.join([str(Path(BINARY).parent), str(Path(sys.executable).parent), os.environ["PATH"]])


def code(language, page="tutorial", section=None):
    text = (ROOT / f"docs/{page}.md").read_text()
    if section:
        text = text.split(f"\n## {section}\n")[1].split("\n## ")[0]
    return "\n".join(re.findall(rf"^```{language}\n(.*?)^```", text, re.MULTILINE | re.DOTALL))


def shell(run, script, folder):
    return run("bash", "-euo", "pipefail", "-c", script, cwd=folder, PATH=PATH)


@pytest.fixture(scope="module")
def data(run, tmp_path_factory):
    root = tmp_path_factory.mktemp("root")
    (root / "bench").symlink_to(ROOT / "bench")
    return shell(run, code("sh", section="Get the data") + "pwd", root).splitlines()[-1]


@pytest.fixture
def folder(data, tmp_path):
    return shutil.copytree(data, tmp_path / "tutorial")


def test_shell(run, folder):
    printed = shell(run, code("sh", section="In the shell"), folder)
    assert "log-likelihood   -4604.239" in printed and "log_dist" in printed
    plain, scaled = map(float, re.findall(r"interval score +([\d.]+)", printed))
    assert (round(plain), round(scaled)) == (32, 26)
    fit, grid = json.loads((folder / "fit.json").read_text()), pd.read_csv(folder / "grid.csv")
    assert fit["converged"] and fit["n"] == 1500
    assert len(grid) == 160 * 120 and np.log(grid["mean"]).between(2, 5.5).all() and (grid["variance"] > 0).all()
    assert (folder / "shell.png").read_bytes().startswith(b"\x89PNG")


def test_python(run, folder):
    script = code("python", section="In Python") + 'print(cholla.Model(cells, "np.log(value) ~ 1").fit().loglik + found.fun)'
    printed = run(sys.executable, "-c", script, cwd=folder, PYTHONPATH=ROOT / "clients/python/src")
    assert re.search("1,?500 sites", printed) and "; converged" in printed and "log_dist" in printed
    assert abs(float(printed.split()[-1])) < 0.01
    assert (folder / "python.png").read_bytes().startswith(b"\x89PNG")


def test_the_readme_s_own_optimizer_reaches_the_peak(run, tmp_path):
    run(BINARY, "simulate", "--sites", "400", "--seed", "1", "--output", "sensors.csv", cwd=tmp_path)
    assert "log-likelihood" in run("bash", "-euc", code("sh", "../README"), cwd=tmp_path, PATH=PATH)
    script = code("python", "../README") + "print(model.fit().loglik + found.fun)"
    printed = run(sys.executable, "-c", script, cwd=tmp_path, PYTHONPATH=ROOT / "clients/python/src")
    assert abs(float(printed.split()[-1])) < 0.01


def test_r(run, r_library, folder):
    (folder / "tutorial.R").write_text(code("r", section="In R") + "cat(logLik(cholla(log(value) ~ 1, cells)) + found$value)")
    printed = run("Rscript", "tutorial.R", cwd=folder, R_LIBS=r_library)
    assert re.search("1,?500 sites", printed) and "; converged" in printed and "log_dist" in printed
    assert abs(float(printed.split()[-1])) < 0.01
    assert (folder / "r.pdf").read_bytes().startswith(b"%PDF")


@pytest.mark.parametrize("language", ["sh", "python", "r"])
def test_from_parquet_with_gaps_to_a_map(run, request, survey, tmp_path, language):
    """The examples of docs/data.md."""
    own = pd.DataFrame({"east": 4e5 + 1e5 * survey.x, "north": 56e5 + 1e5 * survey.y})
    own["zinc"] = np.exp((survey.value - survey.height + 0.5 * survey.slope) / 5).mask(own.index % 50 == 0)
    own.assign(soil=np.resize(["clay", "sand", "loam", None], len(own))).to_parquet(tmp_path / "survey.parquet")
    (tmp_path / "example").write_text(code(language, "data"))
    if language == "sh":
        run("bash", "-eu", "example", cwd=tmp_path, PATH=PATH)
        assert list(pd.read_csv(tmp_path / "zinc.csv")) == ["east", "north", "mean", "variance"]
        return
    if language == "r":
        printed = run("Rscript", "example", cwd=tmp_path, R_LIBS=request.getfixturevalue("r_library"))
    else:
        printed = run(sys.executable, "example", cwd=tmp_path, PYTHONPATH=ROOT / "clients/python/src")
    assert "438 sites" in printed and "range in m)" in printed
    with rasterio.open(tmp_path / "zinc.tif") as raster:
        assert (raster.crs, raster.shape, raster.descriptions) == ("EPSG:25832", (50, 50), ("mean", "variance"))


@pytest.mark.parametrize("language", ["sh", "python", "r"])
def test_a_year_of_pm10(run, request, folder, language):
    (folder / "example").write_text(code(language, section="A year of daily means"))
    if language == "sh":
        printed = run("bash", "-eu", "example", cwd=folder, PATH=PATH)
        annual, cells, rows, days = (pd.read_csv(folder / f"{name}.csv") for name in ("annual", "cells", "rows", "pm10"))
        assert "whole site" in printed and len(annual) == len(cells) and annual["times_above"].between(0, 365).all()
        assert list(days.day[rows.flagged > 0]) == list(range(101, 111))
        return
    if language == "r":
        printed = run("Rscript", "example", cwd=folder, R_LIBS=request.getfixturevalue("r_library"))
    else:
        printed = run(sys.executable, "example", cwd=folder, PYTHONPATH=ROOT / "clients/python/src")
    assert "drift_variance" in printed and "; converged" in printed and "sites_above" in printed


def test_cheap_sensors(run, folder):
    shell(run, code("sh", section="Cheap sensors beside references"), folder)
    for name, error, coverage in ("plain", 2.20, 0.81), ("mixed", 1.58, 0.93):
        found = pd.read_csv(folder / f"{name}.csv")
        squares = (found["truth"] - found["mean"]) ** 2
        assert squares.mean() ** 0.5 == pytest.approx(error, abs=0.02)
        assert (squares < 1.96**2 * found["variance"]).mean() == pytest.approx(coverage, abs=0.02)
