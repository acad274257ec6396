"""Unused columns may hold anything (N58): a quality of `average` in the last column does not make a row a mean."""

from _maps_common import Dense, Findings, node, survey
from _read_by_all import assert_logliks, logliks
from verdict import verdict

table, findings = survey(60), Findings(is_sound=True)


def found(word):
    quality = [word if it % 12 == 3 else "good" for it in table.index]
    table.assign(quality=quality).to_csv(folder / "data.csv", index=False)
    return logliks(folder, "data.csv")


with node() as folder:
    assert_logliks(found("poor"), Dense(table).loglik)
    for door, loglik in found("average").items():
        findings.loglik(door, loglik, Dense(table).loglik)
verdict(findings.is_bug, findings.seen)
