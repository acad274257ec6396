"""A frame's categories of numbers are a factor. From Parquet, in a file or in the names of folders, they were a trend
(P97).
"""

import cholla
import numpy as np
import pandas as pd
import pyarrow
from _maps_common import Dense, Findings, accept_refusals, node, r, survey, unless_refused
from _read_by_all import logliks, means
from verdict import verdict

accept_refusals("only some files have", "also takes it for numbers")

plots, design, findings = pd.Series([1, 2, 7] * 20), np.tile(np.eye(3), (20, 1)), Findings()
table, dense = survey(60).assign(plot=plots.astype("category")), Dense(survey(60), design=design)
with node() as folder:
    table.to_parquet(folder / "integers.parquet")
    table.assign(plot=(plots / 2).astype("category")).to_parquet(folder / "halves.parquet.zst", compression="zstd")
    table.to_parquet(folder / "parted", partition_cols=["plot"])
    texts = plots.astype(str).astype(pd.ArrowDtype(pyarrow.large_string()))
    table.assign(plot=texts).to_parquet(folder / "texts", partition_cols=["plot"])
    table[:3].to_csv(folder / "new.csv")
    for path in "halves.parquet.zst", "texts":
        for door, found in logliks(folder, path, "plot").items():
            findings.loglik(f"{door}, {path}", found, dense.loglik)
    for path, new, rows in ("integers.parquet", "new.csv", 3), ("parted", "integers.parquet", 60):
        for door, found in means(folder, path, new, "plot").items():
            findings.means(f"{door}, {path}", found, dense.predict(table[:rows], design[:rows])[0])
    found = r(folder, 'cholla_likelihood(value ~ plot, cholla_read("integers.parquet"))(p)')
    findings.loglik("cholla_read", found, dense.loglik)
    findings.refusal(
        "computed with", unless_refused(lambda: cholla.Model(folder / "parted", "value ~ plot + log(plot)"))
    )
    (folder / "mixed").mkdir()
    table[:30].assign(plot=plots).to_parquet(folder / "mixed/a.parquet")
    table[30:].to_parquet(folder / "mixed/b.parquet")
    for door, found in logliks(folder, "mixed", "plot").items():
        findings.refusal(f"{door}, mixed", found)
verdict(findings.is_bug, findings.seen)
