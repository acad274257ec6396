"""A hard link repeats no rows, and a Parquet file whose column has only gaps goes with files that have a type in it."""

import numpy as np
from _maps_common import Dense, Findings, node, sites, survey
from _read_by_all import logliks, means
from verdict import verdict

findings, table = Findings(), survey(60).assign(soil=["clay", "sand"] * 30)
with node() as folder:
    for name in "links", "days":
        (folder / name).mkdir()
    table.to_csv(folder / "links/a.csv", index=False)
    (folder / "links/b.csv").hardlink_to(folder / "links/a.csv")
    for door, found in logliks(folder, "links").items():
        findings.loglik(f"a hard link, {door}", found, Dense(table).loglik)

    table.to_parquet(folder / "days/2.parquet")
    for day in 1, 3:
        sites(3, day + 5).assign(value=None, soil=None).to_parquet(folder / f"days/{day}.parquet")
    new = sites(2, 2).assign(soil=["clay", "sand"])
    new.to_csv(folder / "new.csv", index=False)
    right = Dense(table, design=np.tile(np.eye(2), (30, 1))).predict(new, np.eye(2))[0]
    for door, found in means(folder, "days", "new.csv", "soil").items():
        findings.means(f"an empty day, {door}", found, right)
verdict(findings.is_bug, findings.seen)
