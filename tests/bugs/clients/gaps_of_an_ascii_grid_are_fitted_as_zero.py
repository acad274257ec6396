"""A script wrote an `.asc` grid, and left its two empty cells as NumPy and R spell them: `nan` among whole numbers, or
`NA`. Python and R fit those cells as measurements of 0, and say that "0 of its 48 cells are empty". In a CSV file
the same words are gaps.

A right program leaves gaps there.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, measured, node, r, unless_refused
from verdict import verdict

HEADER = "ncols 8\nnrows 6\nxllcorner 500000\nyllcorner 5500000\ncellsize 5000\nNODATA_value -9999"
GRASS = "north: 5530000\nsouth: 5500000\neast: 540000\nwest: 500000\nrows:6\ncols:8\ntype: int"
x, y = np.meshgrid(502500 + 5000 * np.arange(8), 5527500 - 5000 * np.arange(6))
table, findings = measured(pd.DataFrame({"x": x.ravel(), "y": y.ravel()})), Findings(is_sound=True)
table["value"] = (10 * table.value).round().astype(int)
is_empty = table.index.isin([19, 33])
right = Dense(table[~is_empty]).loglik
with node() as folder:
    for gap in "-9999", "nan", "NA", "*":
        np.savetxt(
            folder / "value.asc",
            np.where(is_empty, gap, table.value.astype(str)).reshape(6, 8),
            "%s",
            header=GRASS if gap == "*" else HEADER,
            comments="",
        )
        findings.loglik(
            f"{gap} in Python", unless_refused(lambda: cholla.Model(folder / "value.asc").loglik(PARAMETERS)), right
        )
        findings.loglik(f"{gap} in R", r(folder, 'cholla_likelihood(value ~ 1, "value.asc")(p)'), right)
        assert gap != "-9999" or not findings.is_bug, findings.seen
verdict(findings.is_bug, findings.seen)
