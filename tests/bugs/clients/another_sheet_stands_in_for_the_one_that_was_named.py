"""A workbook of measurements that lacks the named sheet is refused."""

import pandas as pd
from _maps_common import Dense, Findings, node, sites, survey
from _read_by_all import assert_logliks, logliks, note_refusals
from verdict import verdict

table, findings = survey(60).round(3), Findings()
right = Dense(table).loglik
with node() as folder:

    def write(name, **sheets):
        with pd.ExcelWriter(folder / "towns" / name) as book:
            for sheet, rows in sheets.items():
                rows.to_excel(book, sheet_name=sheet, index=False)

    (folder / "towns").mkdir()
    write("a.xlsx", O3=table[:30].assign(value=60.5), NO2=table[:30])
    write("b.xlsx", NO2=table[30:])
    assert_logliks(logliks(folder, "towns", table="NO2"), right)
    write("c.xlsx", O3=sites(4, 5).assign(value=[58.2, 61.7, 64.1, 59.9]))
    note_refusals(findings, "only O3", folder, "towns", table="NO2")
verdict(findings.is_bug, findings.seen)
