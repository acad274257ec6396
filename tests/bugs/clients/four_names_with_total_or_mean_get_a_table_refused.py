"""Four sites of 300, scattered through the file, are named `Total Ikeja` or `Mean Chey` in a column that is not used.
The table is refused, and no option settles it. 1503f7b6 reads it (N58: unused columns may hold anything).

Over three lone labels now suffice anywhere, whatever the rows' numbers (crates/table/src/formats/totals.rs:109).
"""

from _maps_common import Dense, Findings, accept_refusals, node, survey
from _read_by_all import assert_logliks, logliks
from verdict import verdict


def read(names):
    own = dict(zip((40, 75, 160, 210), names, strict=False))
    table.assign(site=[own.get(row, f"site {row}") for row in table.index]).to_csv(folder / "sites.csv", index=False)
    return logliks(folder, "sites.csv")


accept_refusals("is named as a total")
table, findings = survey(), Findings()
with node() as folder:
    for names in "Total Ikeja,Total Lekki,Total Yaba,Total Apapa", "Mean Chey,Mean Rith,Peam Mean,Mean Nork":
        assert_logliks(read(names.split(",")[:3]), Dense(table).loglik)
        for door, found in read(names.split(",")).items():
            findings.loglik(f"{door}, {names.split()[0]}", found, Dense(table).loglik)
verdict(findings.is_bug, findings.seen)
