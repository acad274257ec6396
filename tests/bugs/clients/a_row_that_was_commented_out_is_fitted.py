"""A row that begins with `#161`, among rows that begin with numbers, is refused as a possible comment."""

from _maps_common import Dense, Findings, node, survey
from _read_by_all import assert_logliks, logliks, note_refusals
from verdict import verdict

table, findings = survey(60), Findings()
right, lines = Dense(table).loglik, table.set_axis(range(101, 161)).to_csv(index_label="station").splitlines()
with node() as folder:
    (folder / "control.csv").write_text("\n".join([*lines[:20], "# one sensor was faulty", *lines[20:]]))
    assert_logliks(logliks(folder, "control.csv"), right)
    (folder / "data.csv").write_text("\n".join([*lines[:20], "#161,520000.5,5520000.5,48.7", *lines[20:]]))
    note_refusals(findings, "row 20 begins with #", folder, "data.csv")
verdict(findings.is_bug, findings.seen)
