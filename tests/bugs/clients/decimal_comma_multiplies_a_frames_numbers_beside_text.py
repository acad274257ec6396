"""The floats of a frame stay numbers when one cell of their column is text, as `pandas.read_excel` leaves it (N60)."""

import cholla
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, agrees, node, survey, unless_refused
from verdict import verdict

table, findings = survey(60), Findings(is_sound=True)
table["value"] = (table.value.round(2) + 20.005).round(3)
table.loc[59, "value"] = 23.5


def loglik(source, **reading):
    return unless_refused(lambda: cholla.Model(source, drop_missing=True, reading=reading).loglik(PARAMETERS))


with node() as folder:
    for last, rows, reading in ("No data", 59, {"decimal": "comma"}), ("23,5", 60, {"decimal": "comma"}):
        path, right = folder / "book.xlsx", Dense(table[:rows]).loglik
        table.assign(value=[*table.value[:-1], last]).to_excel(path, index=False)
        assert agrees(loglik(path, **reading), right)
        findings.loglik(f"the sheet's frame, with {last!r}", loglik(pd.read_excel(path), **reading), right)
verdict(findings.is_bug, findings.seen)
