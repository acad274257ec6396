"""`frame.to_parquet("data.parquet", partition_cols=["year"])` keeps the year in the names of folders. Python fits
`value ~ year` on that with a factor, in silence, where the same frame in one file has a trend. The shell and R say
that there is no such column.

A right program fits the trend.
"""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Dense, Findings, node, survey
from _read_by_all import assert_logliks, logliks
from verdict import verdict

table, findings = survey(60).assign(year=np.repeat([2018, 2019, 2020, 2022, 2023], 12)), Findings(is_sound=True)
right = Dense(table, design=np.vander(table.year - 2020, 2)).loglik
with node() as folder:
    table.to_parquet(folder / "whole.parquet")
    assert_logliks(logliks(folder, "whole.parquet", "year"), right)
    table.to_parquet(folder / "parts.parquet", partition_cols=["year"], index=False)
    for door, found in logliks(folder, "parts.parquet", "year").items():
        findings.loglik(door, found, right)
    folds = cholla.Model(folder / "parts.parquet").validate(PARAMETERS, groups="year").rows["fold"]
    findings.note(list(folds.value_counts()) != [12] * 5, f"{folds.nunique()} folds of years")
verdict(findings.is_bug, findings.seen)
