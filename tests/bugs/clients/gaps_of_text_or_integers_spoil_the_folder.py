"""Python refuses a Parquet folder if one piece has categories of durations and another only gaps there, as text or whole numbers.

A right client answers as it does for the same rows in a frame, above all when the model does not use that column.
"""

import cholla
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, node, survey, unless_refused
from verdict import verdict

table, findings = survey(80), Findings(is_sound=True)
full = table[:70].assign(age=pd.Categorical(pd.to_timedelta([1, 2] * 35, unit="D")))
with node() as folder:
    for kind in "float64", "string", "Int64":
        (path := folder / f"{kind}.parquet").mkdir()
        full.to_parquet(path / "0.parquet", index=False)
        table[70:].assign(age=pd.Series(None, table.index[70:], kind)).to_parquet(path / "1.parquet", index=False)
        findings.loglik(kind, unless_refused(lambda: cholla.Model(path, "value ~ 1").loglik(PARAMETERS)), Dense(table).loglik)
verdict(findings.is_bug, findings.seen)
