"""Two maps under `spelling ignore` that still miss a label which their formula names, in silence (N59):
- The formula names `suburban`, which the data lacks, and the new sites have `Suburban`. Only the data's labels are
  respelt.
- The formula has `ifelse(kind == "urban", "Urban", ...)`, and the file's first such row has `Urban`. Both strings
  match that label, so it stays as it is, and no row is urban.

In the controls, everything is spelt `urban` and `suburban`."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, node, r, sites, survey
from verdict import verdict

table, cells = survey(180).assign(kind=np.tile(["urban", "traffic", "rural"], 60)), sites(5, 2)
table["value"] += 5 * (table["kind"] == "urban")

findings = Findings()
with node() as folder:
    model = cholla.Model(table, 'value ~ I(kind.isin(["urban", "suburban"]))', reading={"spelling": "ignore"})
    right, found = (model.predict(PARAMETERS, cells.assign(kind=label)).mean for label in ("suburban", "Suburban"))
    findings.means("a label that only the new sites have", found, right)

    def recoded(first):
        table.assign(kind=[first, *table["kind"][1:]]).to_csv(folder / "data.csv", index=False)
        cells.assign(kind="urban").to_csv(folder / "cells.csv", index=False)
        code = """f <- value ~ ifelse(kind == "urban", "Urban", ifelse(kind == "rural", "Rural", "Other"))
            predict(cholla(f, "data.csv", fixed = p, reading = list(spelling = "ignore")), "cells.csv")$mean"""
        return r(folder, code)

    findings.means("a formula that recodes", recoded("Urban"), recoded("urban"))
verdict(findings.is_bug, findings.seen)
