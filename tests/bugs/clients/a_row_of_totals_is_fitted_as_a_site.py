"""A row of totals is refused, in whichever column its name is, and whatever follows it."""

import pandas as pd
from _maps_common import Dense, Findings, node, survey
from _read_by_all import assert_logliks, logliks, note_refusals
from verdict import verdict

table, findings = survey(60).round(3), Findings()
right, named = (
    Dense(table).loglik,
    pd.concat([pd.Series([f"S{it}" for it in table.index], name="station"), table], axis=1),
)


def with_rows(**rows):
    return pd.concat([named, pd.DataFrame([{"station": name, **cells} for name, cells in rows.items()])])


with node() as folder:
    named.to_excel(folder / "control.xlsx", index=False, startrow=1, startcol=1)
    assert_logliks(logliks(folder, "control.xlsx"), right)
    with_rows(Total=table.sum()).to_excel(folder / "from_a1.xlsx", index=False)
    with_rows(Total=table.sum()).to_excel(folder / "from_b2.xlsx", index=False, startrow=1, startcol=1)
    with_rows(Total=table.sum(), Mean=table.mean(), Max=table.max()).to_csv(folder / "total_mean_max.csv", index=False)
    for file in "from_a1.xlsx", "from_b2.xlsx", "total_mean_max.csv":
        note_refusals(findings, "is named as a total", folder, file)
verdict(findings.is_bug, findings.seen)
