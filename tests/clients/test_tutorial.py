"""Runs the code of docs/tutorial.md as it is written, on a small simulated file with the same columns."""

import json
import os
import re
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import rasterio
from cluster import BINARY
from test_network import case as network_case

ROOT = Path(__file__).parents[2]


def code(language, page="tutorial", part=0):
    text = (ROOT / f"docs/{page}.md").read_text().split("## A year of daily means")[part]
    return "\n".join(re.findall(rf"^```{language}\n(.*?)^```", text, re.MULTILINE | re.DOTALL))


@pytest.fixture
def folder(tmp_path):
    rng = np.random.default_rng(4)
    city, offset = np.repeat(np.arange(20), 15), rng.normal(0, 0.12, (300, 2))
    sites = rng.uniform([2, 48.5], [8.5, 53], (20, 2))[city] + offset
    km = np.linalg.norm((sites[:, None] - sites) * [70, 111], axis=2)
    field = np.linalg.cholesky(0.1 * (1 + km / 30) * np.exp(-km / 30) + 0.003 * np.eye(300)) @ rng.normal(size=300)
    log_pop, log_dist = rng.normal(13, 1, 20)[city], np.log(100 * np.linalg.norm(offset, axis=1))
    value = np.exp(3 + 0.1 * log_pop - 0.05 * log_dist + field)
    cells = pd.DataFrame(np.c_[sites, value, log_pop, log_dist], columns=["lon", "lat", "value", "log_pop", "log_dist"])
    pd.concat([cells, cells[:10]]).round(5).to_csv(tmp_path / "no2.csv", index=False)
    return tmp_path


def test_shell(run, folder):
    path = f"{Path(BINARY).parent}{os.pathsep}{os.environ['PATH']}"
    assert "log_dist" in run("bash", "-euo", "pipefail", "-c", code("sh"), cwd=folder, PATH=path)
    fit, grid = json.loads((folder / "fit.json").read_text()), pd.read_csv(folder / "grid.csv")
    assert fit["converged"] and fit["n"] == 300
    assert len(grid) == 160 * 120 and np.log(grid["mean"]).between(2.5, 6).all() and (grid["variance"] > 0).all()
    assert (folder / "shell.png").read_bytes().startswith(b"\x89PNG")


def test_python(run, folder):
    printed = run(sys.executable, "-c", code("python"), cwd=folder, PYTHONPATH=ROOT / "clients/python/src")
    assert "300 sites" in printed and "; converged" in printed and "log_dist" in printed
    assert (folder / "python.png").read_bytes().startswith(b"\x89PNG")


def test_the_readme_s_own_optimizer_reaches_the_peak(run, tmp_path):
    path = f"{Path(BINARY).parent}{os.pathsep}{os.environ['PATH']}"
    run(BINARY, "simulate", "--sites", "400", "--seed", "1", "--output", "sensors.csv", cwd=tmp_path)
    assert "log-likelihood" in run("bash", "-euc", code("sh", "../README"), cwd=tmp_path, PATH=path)
    script = code("python", "../README") + "print(model.fit().loglik + found.fun)"
    printed = run(sys.executable, "-c", script, cwd=tmp_path, PYTHONPATH=ROOT / "clients/python/src")
    assert abs(float(printed.split()[-1])) < 0.01


def test_r(run, r_library, folder):
    (folder / "tutorial.R").write_text(code("r"))
    printed = run("Rscript", "tutorial.R", cwd=folder, R_LIBS=r_library)
    assert "300 sites" in printed and "; converged" in printed and "log_dist" in printed
    assert (folder / "r.pdf").read_bytes().startswith(b"%PDF")


@pytest.mark.parametrize("language", ["sh", "python", "r"])
def test_from_parquet_with_gaps_to_a_map(run, request, survey, tmp_path, language):
    """The examples of docs/data.md."""
    own = pd.DataFrame({"east": 4e5 + 1e5 * survey.x, "north": 56e5 + 1e5 * survey.y})
    own["zinc"] = np.exp((survey.value - survey.height + 0.5 * survey.slope) / 5).mask(own.index % 50 == 0)
    own.assign(soil=np.resize(["clay", "sand", "loam", None], len(own))).to_parquet(tmp_path / "survey.parquet")
    (tmp_path / "example").write_text(code(language, "data"))
    if language == "sh":
        run("bash", "-eu", "example", cwd=tmp_path, PATH=f"{Path(BINARY).parent}{os.pathsep}{os.environ['PATH']}")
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
def test_a_year_of_pm10(run, request, tmp_path, language):
    """The tutorial's last part."""
    dense, new, _ = network_case(set(), {"covariates": ["height"]}, sites=20, times=15)
    rows = dense.data.rename(columns={"height": "altitude"}).assign(day=dense.data.time - 1e4, value=np.exp(dense.data.value / 15))
    rows.drop(columns="time").to_csv(tmp_path / "pm10.csv", index=False)
    rows.drop(columns="time").assign(day=rows.day + 365).to_csv(tmp_path / "recent.csv", index=False)
    cells = new[["x", "y"]].assign(altitude=new.height).drop_duplicates()
    cells.to_csv(tmp_path / "cells.csv", index=False)
    (tmp_path / "example").write_text(code(language, part=1))
    if language == "sh":
        printed = run("bash", "-eu", "example", cwd=tmp_path, PATH=f"{Path(BINARY).parent}{os.pathsep}{os.environ['PATH']}")
        annual = pd.read_csv(tmp_path / "annual.csv")
        assert "whole site" in printed and len(annual) == len(cells) and annual["times_above"].between(0, 365).all()
        return
    if language == "r":
        printed = run("Rscript", "example", cwd=tmp_path, R_LIBS=request.getfixturevalue("r_library"))
    else:
        printed = run(sys.executable, "example", cwd=tmp_path, PYTHONPATH=ROOT / "clients/python/src")
    assert "drift_variance" in printed and "; converged" in printed and "sites_above" in printed
