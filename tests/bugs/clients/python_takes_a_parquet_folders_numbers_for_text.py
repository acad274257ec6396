"""A stored 2 at a new site is the data's level `02`. Python took it for the text `2` if it came from a folder."""

import numpy as np
from _maps_common import Dense, Findings, accept_refusals, node, sites, survey
from _read_by_all import means
from verdict import verdict

accept_refusals("is not among the levels")

findings, table, new = Findings(), survey(60).assign(code=["01", "02"] * 30), sites(2, 2).assign(code=[1, 2])
right = Dense(table, design=np.tile(np.eye(2), (30, 1))).predict(new, np.eye(2))[0]
with node() as folder:
    table.to_parquet(folder / "data.parquet")
    (folder / "new").mkdir()
    new.to_parquet(folder / "new/sites.parquet")
    for path in "new/sites.parquet", "new":
        for door, found in means(folder, "data.parquet", path, "code").items():
            findings.means(f"{path}, {door}", found, right)
verdict(findings.is_bug, findings.seen)
