import os
import shutil
import subprocess
from pathlib import Path

import pytest
from cluster import Cluster

# The reference's matrices are small, and spinning BLAS threads would starve the nodes.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")


def pytest_addoption(parser):
    group = parser.getgroup("accuracy")
    group.addoption("--cases", type=int, default=200, help="how many varied cases to compare with the reference")
    group.addoption("--hostile", type=int, default=40, help="how many hostile cases to compare")
    group.addoption("--large-every", type=int, default=25, help="one multiscale case in so many has 1,500 to 8,000 sites")
    group.addoption("--gradient-cases", type=int, default=32, help="how many gradients to compare")
    group.addoption("--model-cases", type=int, default=32, help="how many cases of the richer models to compare")
    group.addoption("--case-seed", default="1", help="a number, or 'fresh'")
    group.addoption("--data", help="a folder of real data sets (*.csv.gz) to compare as well")


@pytest.fixture(scope="session", autouse=True)
def own_cache(tmp_path_factory):
    """Scratch clusters keep the variances of large maps in the user's cache."""
    os.environ["CHOLLA_CACHE"] = str(tmp_path_factory.mktemp("cache"))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Three nodes shared by a module's tests, which must leave them healthy."""
    with Cluster(3, tmp_path_factory.mktemp("cluster")) as running:
        yield running


@pytest.fixture
def real_data(pytestconfig):
    """The paths of the real data sets."""
    if not (folder := pytestconfig.getoption("--data")):
        pytest.skip("needs --data FOLDER")
    paths = sorted(Path(folder).glob("*.csv.gz"))
    assert paths, f"no *.csv.gz in {folder}"
    return paths


@pytest.fixture
def certificate(tmp_path):
    """Made as docs/operations.md says."""
    if not shutil.which("openssl"):
        pytest.skip("needs openssl")
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=cholla -keyout key.pem"
    command += " -out cert.pem -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
    return tmp_path / "cert.pem", tmp_path / "key.pem"
