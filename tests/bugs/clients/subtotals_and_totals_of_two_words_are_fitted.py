"""Rows of totals are refused, however many groups have one, and whatever word stands beside `Total` (N58)."""

import pandas as pd
from _maps_common import Dense, Findings, node, survey
from _read_by_all import assert_logliks, logliks, note_refusals
from verdict import verdict

table, findings = survey(60).round(3), Findings()
named = pd.DataFrame({"region": [f"R{it // 6}" for it in table.index], "station": [f"S{it}" for it in table.index]})
named = named.join(table)


def with_total(rows, **names):
    return pd.concat([rows, pd.DataFrame([names | dict(rows[list(table)].sum())])])


with node() as folder:
    named.to_csv(folder / "control.csv", index=False)
    assert_logliks(logliks(folder, "control.csv"), Dense(table).loglik)
    groups = pd.concat(with_total(rows, region=name, station="Total") for name, rows in named.groupby("region"))
    files = {"ten subtotals": with_total(groups, station="Grand Total")}
    files |= {it: with_total(named, region=it) for it in ["Total 2023", "UK total", "Total general", "grand_total"]}
    for name, rows in files.items():
        rows.to_csv(folder / f"{name}.csv", index=False)
        note_refusals(findings, "is named as a total", folder, f"{name}.csv")
verdict(findings.is_bug, findings.seen)
