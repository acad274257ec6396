"""Last rows named `Min` and `Max` are refused. With `SD`, `Range` or `N` below them, all three are fitted as sites, in
silence.

`Totals::first` (crates/table/src/formats/totals.rs:153) counts such words only if every later row has a known one (P97,
N58).
"""

import pandas as pd
from _maps_common import FLAGS, Findings, accept_refusals, node, shell, survey
from verdict import verdict


def loglik(**more):
    footer = pd.DataFrame({"Min": table.min(), "Max": table.max(), **more}).T
    pd.concat([table, footer]).round(2).to_csv(folder / "sites.csv", index_label="station")
    return shell("loglik", folder / "sites.csv", *FLAGS, "--intercept")


table, findings = survey(40).rename(index="S{}".format), Findings()
accept_refusals("is named as a total")
with node() as folder:
    assert loglik() is None
    for name, row in {
        "SD": table.std(),
        "Std. dev.": table.std(),
        "Range": table.max() - table.min(),
        "N": table.count(),
    }.items():
        findings.refusal(f"Min, Max, {name}", loglik(**{name: row}))

verdict(findings.is_bug, findings.seen)
