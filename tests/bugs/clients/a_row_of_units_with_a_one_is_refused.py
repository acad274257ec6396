"""A row of units is passed over even if one of them is `1`."""

from _maps_common import Dense, Findings, node, survey
from _read_by_all import assert_logliks, logliks
from verdict import verdict

table, findings = survey(60), Findings(is_sound=True)
right, (header, *rows) = Dense(table).loglik, table.assign(cloud=0.25).to_csv(index=False).splitlines()
with node() as folder:

    def with_unit(unit):
        (folder / "data.csv").write_text("\n".join([header, f"m,m,ug m-3,{unit}", *rows]))
        return logliks(folder, "data.csv")

    assert_logliks(with_unit("percent"), right)
    for door, found in with_unit("1").items():
        findings.loglik(door, found, right)
verdict(findings.is_bug, findings.seen)
