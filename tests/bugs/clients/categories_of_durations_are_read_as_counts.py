"""Python reads a Parquet file's categorical durations as bare counts, and predicts wrongly at new sites in another unit.

A right client treats them as it does other durations: it asks the user to divide them by a unit.
"""

import tempfile
from pathlib import Path

import cholla
import numpy as np
import pandas as pd
from cluster import Cluster
from verdict import verdict

rng = np.random.default_rng(0)
ages = pd.Categorical(pd.to_timedelta(rng.integers(1, 30, 80), unit="D").as_unit("ms"))
table = pd.DataFrame({"x": rng.random(80), "y": rng.random(80), "value": rng.normal(size=80), "age": ages})

with tempfile.TemporaryDirectory() as folder, Cluster(1, f"{folder}/cluster", flags=["--memory", "512MiB"]) as cluster:
    connection, pieces, taken = cholla.Cluster(cluster.urls, cluster.token), Path(folder, "pieces.parquet"), []
    pieces.mkdir()
    table.to_parquet(pieces / "0.parquet")
    for path in pieces / "0.parquet", pieces:
        cholla.Model(path, cluster=connection)
        try:
            cholla.Model(path, covariates="age", cluster=connection)
            taken.append(path.name)
        except cholla.InvalidInput as refusal:
            assert "is a duration" in str(refusal), refusal

verdict(bool(taken), f"the counts were taken for numbers in {taken}; right is in none")
