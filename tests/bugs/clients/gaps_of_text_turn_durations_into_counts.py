"""Python takes durations for bare counts if a Parquet folder's first piece has only gaps there, stored as text.

A right client refuses the folder, or answers as it does when the pieces come in the other order.
"""

import cholla
import pandas as pd
from _maps_common import PARAMETERS, Findings, accept_refusals, node, survey, unless_refused
from verdict import verdict

accept_refusals("has another type than in another file", "'age' is not numeric", "is a duration")

table, findings = survey(80), Findings()
table["age"] = pd.to_timedelta([1, 2, 3, 5] * 20, unit="D").as_unit("ms")
table["value"] += table.age.dt.days
full = table[10:].assign(age=pd.Categorical(table.age[10:]))
empty = table[:10].assign(age=pd.Series(None, index=range(10), dtype="string"))
with node() as folder:
    for name, pieces in ("first", (empty, full)), ("last", (full, empty)):
        (folder / f"{name}.parquet").mkdir()
        for number, piece in enumerate(pieces):
            piece.to_parquet(folder / f"{name}.parquet/{number}.parquet", index=False)
    point = PARAMETERS | {"time_range": 1e5}
    for name in "last", "first":
        path = folder / f"{name}.parquet"
        for what, call in {
            "time": lambda source: cholla.Model(source, "value ~ 1", covariance="spacetime", time="age", drop_missing=True).loglik(point),
            "term": lambda source: cholla.Model(source, "value ~ age", drop_missing=True).loglik(PARAMETERS),
        }.items():
            found, right = unless_refused(lambda: call(path)), unless_refused(lambda: call(table[10:]))
            if right is None:
                findings.refusal(f"{what}, gaps {name} (a frame is refused)", found)
            else:
                findings.loglik(f"{what}, gaps {name}", found, right)
verdict(findings.is_bug, findings.seen)
