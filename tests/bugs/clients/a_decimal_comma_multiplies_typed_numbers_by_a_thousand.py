"""`decimal comma` applies only to text. Numbers that a workbook or Parquet stores as such keep their value."""

from decimal import Decimal

import numpy as np
from _maps_common import Dense, Findings, node, sites, survey
from _read_by_all import assert_means, means
from verdict import verdict

table, findings = survey(60).assign(depth=np.random.default_rng(2).uniform(1, 3, 60)), Findings(is_sound=True)
table = table.assign(value=table.value + 2 * table.depth).round({"x": 0, "y": 0, "depth": 3, "value": 3})
new = sites(3, 3).round().astype(int).assign(depth=[1.125, 2.375, 1.625])


def design(rows):
    return np.vander(rows.depth, 2)


right = Dense(table, design=design(table)).predict(new, design(new))[0]
with node() as folder:
    table.astype({"x": int, "y": int}).to_csv(
        folder / "data.csv", sep=";", decimal=",", float_format="%.3f", index=False
    )
    new.to_parquet(folder / "doubles.parquet")
    assert_means(means(folder, "data.csv", "doubles.parquet", "depth", decimal="comma"), right)
    new.to_excel(folder / "new.xlsx", index=False)
    new.assign(depth=[Decimal(str(it)) for it in new.depth]).to_parquet(folder / "decimals.parquet")
    for file in "new.xlsx", "decimals.parquet":
        for door, found in means(folder, "data.csv", file, "depth", decimal="comma").items():
            findings.means(f"{file} in {door}", found, right)
verdict(findings.is_bug, findings.seen)
