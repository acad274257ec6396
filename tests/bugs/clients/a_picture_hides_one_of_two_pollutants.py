"""The new sites list each cell for both pollutants, in a column `pollutant`. `cholla predict --map` then draws one over
the other, on the colours of both, and says nothing. It refuses the same for two times or replicates, as Python and R
do here.

It breaks "A map keeps every layer. Two rows for one cell of one layer are refused" (N64), and P97.

The cause: `Data::layer_names` lists the time and the replicate, but not the pollutant.

A right program refuses. In the control, the file lists one pollutant.
"""

import pandas as pd
from _maps_common import FLAGS, Findings, accept_refusals, node, shell, sites, survey
from verdict import verdict

table, cells = survey(100).rename(columns={"value": "pm25"}), sites(50, 2)
table["no2"] = 10 * table["pm25"] + 20
accept_refusals("a map shows one")

findings = Findings(is_sound=False)
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)

    def drawn(*names):
        pd.concat([cells.assign(pollutant=name) for name in names]).to_csv(folder / "cells.csv", index=False)
        flags = ["--value=pm25,no2", "--with=scale2=10,correlation=0.8,nugget2=1", "--at", folder / "cells.csv"]
        return shell("predict", folder / "data.csv", *FLAGS, *flags, "--map", folder / "map.png")

    assert drawn("no2"), "the control"
    findings.refusal("one picture of both pollutants", drawn("pm25", "no2"))
verdict(findings.is_bug, findings.seen)
