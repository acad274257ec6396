"""What a validation concludes depends neither on how a file is sorted nor on the client."""

import os
import shutil
import subprocess
import warnings

import cholla
import cluster as shell
import numpy as np
import pandas as pd
import pytest
from r_package import r_library
from scipy.spatial.distance import cdist

STATIONS, DAYS = 20, 36
POINT = {"variance": 1, "range": 40, "smoothness": 0.5, "nugget": 0.2}
DATES = pd.date_range("2024-01-14", periods=DAYS)
LABELS = {
    "numbers": np.arange(DAYS) - 10.5,
    "names": [f"day{nth}" for nth in range(DAYS)],
    "dates": DATES.strftime("%d.%m.%Y"),
}
CLIENTS = ["shell", "python", pytest.param("r", marks=pytest.mark.skipif(not shutil.which("Rscript"), reason="no R"))]


def network(labels):
    """Shuffled rows, and the variance of each station given the others."""
    random = np.random.default_rng(0)
    sites = 100 * random.random((STATIONS, 2))
    matrix = np.exp(-cdist(sites, sites) / 40) + 0.2 * np.eye(STATIONS)
    nth, station = np.divmod(np.arange(STATIONS * DAYS), STATIONS)
    table = pd.DataFrame(sites[station], columns=["x", "y"]).assign(station=station, nth=nth, day=np.array(labels)[nth])
    table["value"] = (np.linalg.cholesky(matrix) @ random.standard_normal((STATIONS, DAYS))).T.ravel()
    return table.sample(frac=1, random_state=random, ignore_index=True), 1 / np.linalg.inv(matrix).diagonal()


def validated(client, cluster, file, *, by_days):
    """The warnings if whole days are held out, or else the rows that a screening flags, from 0."""
    variables = {"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token}
    if client == "shell":
        flags = [*shell.as_flags(POINT), "--replicate", "day", "--group=day" if by_days else "--screen"]
        found = shell.printed("validate", file, *flags, env=variables)
        return " ".join(found.get("warnings", [])) if by_days else [row - 1 for row in found["flagged"]]
    if client == "python":
        model = cholla.Model(file, replicate="day", cluster=cholla.Cluster(cluster.urls[0], cluster.token))
        with warnings.catch_warnings(action="ignore"):
            found = model.validate(POINT, groups="day") if by_days else model.validate(POINT, screen=True)
        return " ".join(found.warnings) if by_days else list(np.flatnonzero(found.rows["flagged"]))
    result = 'attr(cholla_validate(fit, groups = rows$day), "warnings")'
    result = result if by_days else "which(cholla_validate(fit, screen = TRUE)$rows$flagged > 0) - 1"
    script = f"""library(cholla); rows <- read.csv("{file}")
        fit <- cholla(value ~ 0, rows, replicate = ~day, fixed = c({", ".join(f"{k} = {v}" for k, v in POINT.items())}))
        cat({result})"""
    text = subprocess.check_output(["Rscript", "-e", script], env=os.environ | variables | {"R_LIBS": r_library()})
    return text.decode() if by_days else list(map(int, text.split()))


@pytest.mark.parametrize("client", CLIENTS)
@pytest.mark.parametrize("labels", LABELS)
def test_a_screening_takes_replicates_in_the_order_of_their_labels(cluster, tmp_path, client, labels):
    table, variances = network(LABELS[labels])
    is_faulty = (table.station == 7) & table.nth.between(5, 22)
    table["value"] += 2.6 * variances[7] ** 0.5 * is_faulty
    table.to_csv(tmp_path / "data.csv", index=False)
    flagged = validated(client, cluster, tmp_path / "data.csv", by_days=False)
    assert is_faulty[flagged].sum() >= 16 and len(flagged) <= 20


@pytest.mark.parametrize("client", CLIENTS)
def test_whole_days_show_uneven_coverage(cluster, tmp_path, client):
    table = network(LABELS["numbers"])[0].sort_values(["nth", "station"])
    table["value"] = np.where(table.y > table.y.median(), 2.5, 0.3) * np.random.default_rng(1).normal(size=len(table))
    table.to_csv(tmp_path / "data.csv", index=False)
    assert "coverage differs between regions" in validated(client, cluster, tmp_path / "data.csv", by_days=True)
