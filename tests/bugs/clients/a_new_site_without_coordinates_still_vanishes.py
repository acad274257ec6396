"""A new site with a gap gets NaN, or is refused. It never vanishes, which would shift the later predictions (N61).

The first trigger is what `DataFrame.to_csv` writes for a site that could not be placed, in any row.
"""

import numpy as np
from _maps_common import Dense, Findings, accept_refusals, node, sites, survey
from _read_by_all import assert_means, means
from verdict import verdict

accept_refusals("may be a site without its coordinates")

table, new, findings = survey(60), sites(4, 2), Findings()


def without(row):
    return new.drop(row).reindex(new.index)


with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    without(1).to_csv(folder / "new.csv", index=False, na_rep="NA")
    assert_means(means(folder, "data.csv", "new.csv"), np.where(new.index == 1, np.nan, Dense(table).predict(new)[0]))
    for what, rows, gap in [
        ("empty cells in the second row", without(1), ""),
        ("the unused id 1a above 2, 3, 4", without(0).assign(id=["1a", 2, 3, 4]), "NA"),
        ("TBD in the first row", without(0).assign(id=[1, 2, 3, 4]), "TBD"),
    ]:
        rows.to_csv(folder / "new.csv", index=False, na_rep=gap)
        counts = {door: len(it) for door, it in means(folder, "data.csv", "new.csv").items() if it is not None}
        right = [4] * 3 if gap == "NA" else []
        findings.note(list(counts.values()) != right, f"{what}: means for 4 sites {counts}")
verdict(findings.is_bug, findings.seen)
