"""Whole numbers with spaces or apostrophes between their thousands are numbers."""

import numpy as np
from _maps_common import Dense, Findings, node, survey
from _read_by_all import assert_logliks, logliks
from verdict import verdict

table, findings = (
    survey(60).assign(people=np.tile(np.random.default_rng(0).integers(2000, 900000, 15), 4)),
    Findings(is_sound=True),
)
right = Dense(table, design=np.vander(table.people, 2)).loglik
with node() as folder:

    def with_mark(mark):
        table.assign(people=[f"{it:,}".replace(",", mark) for it in table.people]).to_csv(
            folder / "data.csv", sep=";", decimal=",", index=False
        )
        return logliks(folder, "data.csv", "people")

    assert_logliks(with_mark(""), right)
    for name, mark in ("spaces", "\N{NO-BREAK SPACE}"), ("apostrophes", "'"):
        for door, found in with_mark(mark).items():
            findings.loglik(f"{name} in {door}", found, right)
verdict(findings.is_bug, findings.seen)
