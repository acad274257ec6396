"""A row that sums up the others is fitted as a site, if no word in it says so, or if it is in Parquet or a frame.

A right program refuses it.
"""

import cholla
import pandas as pd
from _maps_common import Dense, Findings, accept_refusals, node, r, survey, unless_refused
from _read_by_all import assert_logliks, logliks, note_refusals
from verdict import verdict

WORDS = "holds the sums or the means"
accept_refusals(WORDS)

table, findings = survey(60).round(2), Findings()
tables = {
    "sums.csv": [table, table.agg(["sum"])],
    "means.csv": [table, table.agg(["mean"]).round(2)],
    "above.parquet": [table.agg(["mean"]), table],
    "groups.parquet": [part for _, it in table.groupby(table.index // 4) for part in (it, it.agg(["sum"]))],
}
with node() as folder:
    table.to_csv(folder / "clean.csv", index=False)
    assert_logliks(logliks(folder, "clean.csv"), Dense(table).loglik)
    for name, parts in tables.items():
        getattr(pd.concat(parts), f"to_{name.split('.')[1]}")(folder / name, index=False)
        note_refusals(findings, WORDS, folder, name)
    findings.refusal("a frame of pandas", unless_refused(lambda: cholla.Model(pd.concat(tables["means.csv"]))))
    findings.refusal("a frame of R", r(folder, 'cholla_likelihood(log(value) ~ 1, read.csv("means.csv"))(p)'))
verdict(findings.is_bug, findings.seen)
