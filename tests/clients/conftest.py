import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import r_package
from cluster import BINARY

ROOT = Path(__file__).parents[2]
sys.path.insert(0, str(ROOT / "clients/python/src"))


@pytest.fixture(autouse=True)
def environment(monkeypatch):
    monkeypatch.delenv("CHOLLA_SERVER", raising=False)
    monkeypatch.setenv("CHOLLA_BIN", BINARY)
    monkeypatch.setenv("MPLBACKEND", "agg")
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")


@pytest.fixture(scope="session")
def run():
    """Runs a command that must succeed, and returns its output."""

    def run(*command, cwd=ROOT, **variables):
        env = os.environ | {name: str(value) for name, value in variables.items()}
        done = subprocess.run(command, cwd=cwd, env=env, capture_output=True, text=True, timeout=1800)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    return run


@pytest.fixture(scope="session")
def r_library():
    if not shutil.which("R"):
        pytest.skip("R is not installed; see tests/debian-packages.txt")
    return Path(r_package.r_library())


@pytest.fixture(scope="module")
def connection(cluster):
    import cholla

    with cholla.Cluster(cluster.urls, cluster.token) as connected:
        yield connected


@pytest.fixture(scope="session")
def survey():
    """More sites than a tile holds, with two covariates and an exponential field."""
    rng = np.random.default_rng(1)
    sites, covariates = rng.random((600, 2)), rng.normal(size=(600, 2))
    sigma = 1.5 * np.exp(-np.linalg.norm(sites[:, None] - sites, axis=2) / 0.2) + 0.2 * np.eye(600)
    value = 3 + covariates @ [1, -0.5] + np.linalg.cholesky(sigma) @ rng.normal(size=600)
    return pd.DataFrame(np.c_[sites, covariates, value], columns=["x", "y", "height", "slope", "value"])
