"""Three cells of -1 among values of about 23 are doubted, also beside one reading of -0.3 (N59)."""

from _maps_common import Findings, node, survey
from _read_by_all import note_refusals
from verdict import verdict

table, findings = survey(60), Findings()
table["value"] = (table.value + 20).round(2)
table.loc[[10, 20, 40], "value"] = -1
with node() as folder:
    table.to_csv(folder / "control.csv", index=False)
    note_refusals(findings, "for a gap", folder, "control.csv")
    assert not findings.is_bug, findings.seen
    table.loc[30, "value"] = -0.3
    table.to_csv(folder / "one_negative.csv", index=False)
    note_refusals(findings, "for a gap", folder, "one_negative.csv")
verdict(findings.is_bug, findings.seen)
