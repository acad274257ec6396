"""Python reads categorical durations in the first piece's unit, in a Parquet folder, and as bare counts beside a geometry.

A right client reads each in the unit in which it was written.
"""

import tempfile
from pathlib import Path

import cholla
import geopandas
import numpy as np
import pandas as pd
from cluster import Cluster
from verdict import verdict

PARAMETERS = {"variance": 1, "range": 0.2, "smoothness": 0.5, "nugget": 0.1}
FORMULA = "value ~ I(age / np.timedelta64(1, 'D'))"

rng = np.random.default_rng(0)
table = pd.DataFrame({"x": rng.random(80), "y": rng.random(80), "age": pd.to_timedelta(rng.integers(1, 30, 80), unit="D")})
table["value"] = table.age.dt.days + rng.normal(size=80)


def in_unit(rows, unit, is_categorical=True):
    ages = rows.age.dt.as_unit(unit)
    return rows.assign(age=pd.Categorical(ages) if is_categorical else ages)


with tempfile.TemporaryDirectory() as folder, Cluster(1, f"{folder}/cluster", flags=["--memory", "512MiB"]) as cluster:
    connection, wrong = cholla.Cluster(cluster.urls, cluster.token), []
    paths = [Path(folder, f"{name}.parquet") for name in ("categories", "mixed", "points")]
    for path, is_categorical in zip(paths, (True, False)):
        path.mkdir()
        in_unit(table[:40], "s", is_categorical).to_parquet(path / "0.parquet", index=False)
        in_unit(table[40:], "ms").to_parquet(path / "1.parquet", index=False)
    geopandas.GeoDataFrame(in_unit(table, "ms"), geometry=geopandas.points_from_xy(table.x, table.y)).to_parquet(paths[2])
    right = cholla.Model(table, FORMULA, cluster=connection).loglik(PARAMETERS)
    for path in paths:
        try:
            if not np.isclose(found := cholla.Model(path, FORMULA, cluster=connection).loglik(PARAMETERS), right):
                wrong.append(f"{path.stem}: {found}")
        except cholla.InvalidInput as refusal:
            wrong.append(f"{path.stem}: {refusal}")

verdict(bool(wrong), f"wrong: {wrong}; right is {right} for each")
