"""`I(day <= "2024-02-15")` still compares letters, in silence, if `day` is the replicate too, if R has the date in a
variable, or if Python says `day.between(...)`. So `2024/01/31` is later, and `2024-02-15 00:00:00` is too. In R that
goes even for Parquet's timestamps, which Python gets right (P97, N60).

Text that begins with the year is taken to rank rightly, whatever it is compared with (data.py:150, dates.R:26).
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict

FORMULA = 'value ~ I(day <= "2024-02-15")'


def note(path):
    def python(formula, **more):
        return unless_refused(lambda: cholla.Model(folder / path, formula, **more).loglik(PARAMETERS))

    def in_r(formula, more=""):
        return r(folder, f'last <- "2024-02-15"; cholla_likelihood({formula}, "{path}"{more})(p)')

    findings.loglik(f"{path}, Python, replicates", python(FORMULA, replicate="day"), by_day)
    findings.loglik(f"{path}, R, replicates", in_r(FORMULA, ", replicate = ~day"), by_day)
    findings.loglik(f"{path}, between", python('value ~ I(day.between("2023-01-01", "2024-02-15"))'), whole)
    findings.loglik(f"{path}, a variable", in_r("value ~ I(day <= last)"), whole)


accept_refusals("as text")
table, findings = survey(90).assign(day=pd.date_range("2023-12-20", periods=30, freq="3D").repeat(3)), Findings(False)
design = np.c_[np.ones(90), table.day <= "2024-02-15"]
whole, by_day = (Dense(table, design=design, replicate=it).loglik for it in (None, "day"))
with node() as folder:
    table.to_csv(folder / "dashes.csv", index=False)
    note("dashes.csv")
    assert not findings.is_bug, findings.seen
    findings.lines.clear()
    table.to_csv(folder / "slashes.csv", index=False, date_format="%Y/%m/%d")
    table.to_parquet(folder / "typed.parquet")
    note("slashes.csv")
    note("typed.parquet")
verdict(findings.is_bug, findings.seen)
