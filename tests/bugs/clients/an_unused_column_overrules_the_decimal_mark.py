"""An unused column has no say in the decimal mark: the user's option settles it, or the file is refused."""

import numpy as np
from _maps_common import Dense, Findings, node, survey
from _read_by_all import assert_logliks, logliks, note_refusals
from verdict import verdict

table, findings = survey(60), Findings(is_sound=True)
table = table.assign(value=400 * table.value).round().astype(int)
right = Dense(table).loglik
english = table.assign(value=[f"{it:,}" for it in table.value])
german = english.assign(value=english.value.str.replace(",", "."))
with node() as folder:
    german.to_csv(folder / "control.csv", sep=";", index=False)
    assert_logliks(logliks(folder, "control.csv", decimal="comma"), right)
    german.assign(firmware="7.02").to_csv(folder / "german.csv", sep=";", index=False)
    english.assign(flags=np.where(table.index == 9, "2,5", "")).to_csv(folder / "english.tsv", sep="\t", index=False)
    for door, found in logliks(folder, "german.csv", decimal="comma").items():
        findings.loglik(door, found, right)
    note_refusals(findings, "between thousands", folder, "english.tsv")
verdict(findings.is_bug, findings.seen)
