"""`coords = c("x", "y")` ends in R's own "$ operator is invalid for atomic vectors", which is no `cholla_error` and
names no remedy. `time = c("date", "hour")` and `coords = c(east = "x", north = "y")` are both documented, and sf's
`coords` is written so.

A right program reads those columns.
"""

from _maps_common import Dense, agrees, node, r, survey
from verdict import verdict

table = survey(60)
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)

    def loglik(coords):
        return r(
            folder,
            f'tryCatch(cholla_likelihood(value ~ 1, read.csv("data.csv"), {coords})(p), error = function(...) NaN)',
        )

    assert agrees(loglik('c(east = "x", north = "y")'), Dense(table).loglik)
    found = loglik('c("x", "y")')
is_bug = found is None or not agrees(found, Dense(table).loglik)
verdict(is_bug, f"the log-likelihood is {found}")
