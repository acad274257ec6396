"""Two of 100 names in an unused column begin or end with the same word for a total, and the table is refused.

`Series::first_subtotal` (crates/table/src/formats/totals.rs) asks for no other sign, and no option overrules it.
555d46dc answered these (B8, P97).
"""

from _maps_common import FLAGS, Dense, Findings, accept_refusals, agrees, node, shell, survey
from verdict import verdict


def loglik(names):
    table.loc[[20, 60], "name"] = names
    table.to_csv(folder / "sites.csv", index=False)
    printed = shell("loglik", folder / "sites.csv", *FLAGS, "--intercept")
    return printed and printed["loglik"]


table, findings = survey(100).assign(name=[f"Place {nth}" for nth in range(100)]), Findings()
accept_refusals("is named as a total")
with node() as folder:
    right = Dense(table).loglik
    assert agrees(loglik(["Bayan", "Erdene"]), right)
    for names in ["Bayan sum", "Erdene sum"], ["Mean Chey", "Stung Mean"], ["24 h mean", "8 h mean"]:
        findings.loglik(names, loglik(names), right)

verdict(findings.is_bug, findings.seen)
