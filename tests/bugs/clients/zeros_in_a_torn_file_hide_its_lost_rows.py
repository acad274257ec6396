"""A CSV file in which a block has become zero bytes, as after a power cut, is fitted in silence.

A zero byte counts as invisible, and is trimmed off a cell. Only the first line is searched for one. So if the zeros
begin at the start of a row, the rows under them vanish, and the stump of the next number becomes a coordinate.

A right program refuses zero bytes in text, and says so. In the control the file is whole.
"""

from _maps_common import FLAGS, Dense, Findings, accept_refusals, agrees, node, shell, survey
from verdict import verdict

accept_refusals("has a zero byte")
table, findings = survey(300).round(3), Findings(False)
whole = table.to_csv(index=False).encode()
start, end = (whole.index(b"\n", place) + 1 for place in (4096, 4096 + 512))
torn = {
    "a hole": whole[:start] + bytes(end + 2 - start) + whole[end + 2 :],
    "an unwritten half": whole[:start].ljust(len(whole), b"\0"),
}
with node() as folder:

    def loglik(text):
        (folder / "data.csv").write_bytes(text)
        return (shell("loglik", folder / "data.csv", *FLAGS, "--intercept") or {}).get("loglik")

    assert agrees(loglik(whole), Dense(table).loglik), "the control"
    for what, text in torn.items():
        findings.refusal(what, loglik(text))
verdict(findings.is_bug, findings.seen)
