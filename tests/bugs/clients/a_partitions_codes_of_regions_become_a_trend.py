"""A frame's text column of regions, "01", "06" and "36", is a factor in one Parquet file. Partitioned by it, it is
fitted as a trend, in silence, through all doors. Python had a factor while PyArrow read the folder.

A right program fits the factor. If the files do not note the type, it refuses leading zeros in a term.
"""

import numpy as np
import pyarrow.parquet
from _maps_common import Dense, Findings, accept_refusals, node, survey
from _read_by_all import assert_logliks, logliks
from verdict import verdict

accept_refusals("leading zeros")

table, findings = survey(60).assign(state=["01", "06", "36"] * 20), Findings()
right = Dense(table, design=np.tile(np.eye(3), (20, 1))).loglik
with node() as folder:
    table.to_parquet(folder / "whole.parquet")
    assert_logliks(logliks(folder, "whole.parquet", "state"), right)
    table.to_parquet(folder / "parts.parquet", partition_cols=["state"], index=False)
    for door, found in logliks(folder, "parts.parquet", "state").items():
        findings.loglik(door, found, right)
    pyarrow.parquet.write_to_dataset(pyarrow.table(dict(table)), folder / "untyped", ["state"])
    for door, found in logliks(folder, "untyped", "state").items():
        findings.refusal(f"{door}, untyped", found)
verdict(findings.is_bug, findings.seen)
