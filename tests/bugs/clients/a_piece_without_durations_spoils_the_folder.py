"""Python refuses a Parquet folder if one piece has only NaN where another has categories of durations, though the model does not use them.

A right client reads those as gaps.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, node, survey, unless_refused
from verdict import verdict

table, findings = survey(80), Findings(is_sound=True)
with node() as folder:
    for name, gap in ("None", None), ("NaN", np.nan):
        (path := folder / f"{name}.parquet").mkdir()
        table[:40].assign(age=pd.Categorical(pd.to_timedelta([1, 2] * 20, unit="D"))).to_parquet(path / "0.parquet", index=False)
        table[40:].assign(age=gap).to_parquet(path / "1.parquet", index=False)
        findings.loglik(name, unless_refused(lambda: cholla.Model(path, "value ~ 1").loglik(PARAMETERS)), Dense(table).loglik)
verdict(findings.is_bug, findings.seen)
