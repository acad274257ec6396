"""A measurement behind `#` is refused, even if another row's unused id is `NA` (N58)."""

from _maps_common import Findings, node, survey
from _read_by_all import note_refusals
from verdict import verdict

table, findings = survey(60), Findings()
table.insert(0, "station", [f"06-037-{it:04}" for it in table.index])
table.loc[20, "station"] = "#06-037-0020"
with node() as folder:
    table.to_csv(folder / "control.csv", index=False)
    note_refusals(findings, "begins with #", folder, "control.csv")
    assert not findings.is_bug, findings.seen
    table.loc[7, "station"] = "NA"
    table.to_csv(folder / "one_gap.csv", index=False)
    note_refusals(findings, "begins with #", folder, "one_gap.csv")
verdict(findings.is_bug, findings.seen)
