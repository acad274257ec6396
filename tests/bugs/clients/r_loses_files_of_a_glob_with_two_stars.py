"""`data/**/*.csv` is three files and 60 rows to the shell and to Python. R reads only the one that lies exactly one
folder deep, and fits 20 rows without a word.

A right program reads the same files in all three.
"""

from _maps_common import Dense, Findings, node, survey
from _read_by_all import assert_logliks, logliks
from verdict import verdict

table, findings = survey(60), Findings(is_sound=True)
right = Dense(table).loglik
with node() as folder:
    (folder / "data/2023/late").mkdir(parents=True)
    for nth, name in enumerate(["2023/a.csv", "2023/late/b.csv", "c.csv"]):
        table[nth::3].to_csv(folder / "data" / name, index=False)
    assert_logliks(logliks(folder, "data"), right)
    for door, found in logliks(folder, "data/**/*.csv").items():
        findings.loglik(door, found, right)
verdict(findings.is_bug, findings.seen)
