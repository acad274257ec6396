"""A first new site that has a name and no coordinates keeps its place, and gets NaN."""

import numpy as np
from _maps_common import Dense, Findings, node, sites, survey
from _read_by_all import assert_means, means
from verdict import verdict

table, new, findings = (
    survey(60),
    sites(4, 2).assign(name=["Depot", "School", "Park", "Mill"])[["name", "x", "y"]],
    Findings(),
)
right = Dense(table).predict(new)[0]
right[0] = new.loc[0, ["x", "y"]] = np.nan
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    new.iloc[[1, 0, 2, 3]].to_csv(folder / "second.csv", index=False)
    assert_means(means(folder, "data.csv", "second.csv"), right[[1, 0, 2, 3]])
    new.to_csv(folder / "first.csv", index=False)
    for door, found in means(folder, "data.csv", "first.csv").items():
        is_right = found is not None and len(found) == 4 and np.allclose(found, right, atol=1e-4, equal_nan=True)
        findings.note(not is_right, f"{door}: {found if found is None else found.round(2)}, right {right.round(2)}")
verdict(findings.is_bug, findings.seen)
