"""Python takes categories of durations in a Parquet file for bare counts if pandas named the column by a number.

A right client refuses them as times, as it does when the name is text.
"""

import cholla
import pandas as pd
from _maps_common import PARAMETERS, Findings, accept_refusals, node, survey, unless_refused
from verdict import verdict

accept_refusals("is not numeric")

table, findings = survey(80), Findings()
ages = pd.to_timedelta([1, 2, 3, 5] * 20, unit="D").as_unit("ms")
table = table[["x", "y", "value"]].set_axis([0, 1, 2], axis=1)
table[3] = pd.Categorical(ages)
with node() as folder:
    table.to_parquet(numbers := folder / "numbers.parquet")
    table.rename(columns=str).to_parquet(text := folder / "text.parquet")

    def loglik(path, name):
        model = cholla.Model(path, name(2), coordinates=(name(0), name(1)), covariance="spacetime", time=name(3))
        return model.loglik(PARAMETERS | {"time_range": 1e5})

    findings.refusal("named by text", unless_refused(lambda: loglik(text, str)))
    findings.refusal("named by numbers", unless_refused(lambda: loglik(numbers, int)))
verdict(findings.is_bug, findings.seen)
