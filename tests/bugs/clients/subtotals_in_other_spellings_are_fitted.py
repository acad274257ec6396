"""Each group's subtotal is refused as `North Total`, but fitted as a site as `Total North`, `Subtotal North`,
`North total`, or Excel's `North Average` (P97; data.md: a row that is named as a total is refused).
"""

import numpy as np
import pandas as pd
from _maps_common import Findings, node, survey
from _read_by_all import note_refusals
from verdict import verdict


def note(spelling):
    parts, name = [], spelling.format("North") + ".csv"
    for region, rows in survey(60).groupby(np.repeat(["North", "South", "West"], 20)):
        parts += [rows.assign(region=region), rows.mean().to_frame().T.assign(region=spelling.format(region))]
    pd.concat(parts)[["region", "x", "y", "value"]].to_csv(folder / name, index=False)
    note_refusals(findings, "named as a total", folder, name)


findings = Findings()
with node() as folder:
    note("{} Total")
    assert not findings.is_bug, findings.seen
    for spelling in ("Total {}", "Subtotal {}", "{} total", "{} Average"):
        note(spelling)
verdict(findings.is_bug, findings.seen)
