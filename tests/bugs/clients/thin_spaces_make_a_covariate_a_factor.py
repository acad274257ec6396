"""Amounts with thin spaces between thousands, or with spaces and a unit, are numbers or are refused (data.md)."""

import numpy as np
from _maps_common import Dense, Findings, accept_refusals, node, survey
from _read_by_all import assert_logliks, logliks
from verdict import verdict

accept_refusals("and many like it are text")

table, findings = survey(240), Findings(is_sound=True)
area = np.arange(240) % 20 * 7919 % 50_000 + 100_000
right = Dense(table, design=np.c_[np.ones(240), area]).loglik


def found(space, unit=""):
    cells = [f"{it:,}".replace(",", space) + unit for it in area]
    table.assign(area=cells).to_csv(folder / "data.csv", index=False)
    return logliks(folder, "data.csv", "area")


with node() as folder:
    assert_logliks(found("\u202f"), right)
    for door, loglik in found("\u2009").items():
        findings.loglik(f"U+2009, {door}", loglik, right)
    for door, loglik in found(" ", " m").items():
        findings.refusal(f"100 000 m, {door}", loglik)
verdict(findings.is_bug, findings.seen)
