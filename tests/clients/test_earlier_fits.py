"""The fits that each release saved give the maps that they gave then, also from their rows in another order."""

import io
import pickle
import tarfile

import cholla
import pandas as pd
import pytest
from cluster import cholla as shell
from old_sessions.saved_fits import FOLDER


@pytest.fixture(params=sorted(FOLDER.glob("*.tar.xz")), ids=lambda path: path.name.split(".")[0])
def folder(request, cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("CHOLLA_SERVER", cluster.urls[0])
    monkeypatch.setenv("CHOLLA_TOKEN", cluster.token)
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path, filter="data")
    pd.read_csv(tmp_path / "data.csv")[::-1].to_csv(tmp_path / "reversed.csv", index=False)
    return tmp_path


def saved(folder, *suffixes):
    assert (paths := [path for path in sorted(folder.iterdir()) if path.suffix in suffixes])
    return paths


def check(found, fit):
    then = pd.read_csv(fit.with_suffix(".csv"))
    assert found["mean"].tolist() == pytest.approx(then["mean"].tolist(), rel=1e-6), fit.name
    assert found["variance"].tolist() == pytest.approx(then["variance"].tolist(), rel=1e-3), fit.name


def test_pythons_files_and_pickles(folder):
    for path in saved(folder, ".cholla", ".pickle"):
        fit = cholla.load(path) if path.suffix == ".cholla" else pickle.loads(path.read_bytes())
        check(fit.predict(folder / "sites.csv").to_frame(), path)
        assert fit.model.loglik(fit.parameters) == pytest.approx(fit.loglik, rel=2e-8)
        assert fit.validate(2).rows["mean"].notna().all()


def test_rs_files(folder, run, r_library):
    for path in saved(folder, ".rds"):
        code = f"""library(cholla); fit <- readRDS("{path.name}"); stopifnot(!anyNA(cholla_validate(fit, 2)$rows$mean))
        write.csv(rbind(predict(fit, "sites.csv"), predict(fit, "sites.csv", data = "reversed.csv")))"""
        found = pd.read_csv(io.StringIO(run("Rscript", "-e", code, cwd=folder, R_LIBS=r_library)))
        check(found[:8], path)
        check(found[8:], path)


def test_the_shells_files(folder):
    for path in saved(folder, ".json"):
        done = shell("predict", folder / "reversed.csv", "--fit", path, "--at", folder / "sites.csv")
        assert done.returncode == 0, done.stderr
        check(pd.read_csv(io.StringIO(done.stdout)), path)
