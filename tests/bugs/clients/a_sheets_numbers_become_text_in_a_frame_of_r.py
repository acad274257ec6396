"""A sheet's numbers keep their worth under `decimal comma`, even if a word makes `cholla_read` leave them open."""

from _maps_common import Dense, Findings, node, r, survey
from verdict import verdict

table, findings = survey(60), Findings(is_sound=True)
table["value"] = (table["value"].round(2) + 20.005).round(3)
with node() as folder:
    table.assign(value=[*table["value"][:-1], "defekt"]).to_excel(folder / "book.xlsx", index=False)
    options = 'missing = "defekt", reading = list(decimal = "comma")'
    for data in '"book.xlsx"', 'cholla_read("book.xlsx")':
        found = r(folder, f"cholla_likelihood(value ~ 1, {data}, {options})(p)")
        findings.loglik(data, found, Dense(table[:-1]).loglik)
verdict(findings.is_bug, findings.seen)
