"""In R, `coords = ~ x + y` and `replicate = ~ date + hour` list columns. `time = ~ date + hour` adds them up: 13
o'clock on the first becomes midnight on the fourteenth. The fit is of another model, and nothing warns. Compare
`r_adds_up_the_parts_of_a_replicate`.

A right program reads it as `time = c("date", "hour")`.
"""

import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, agrees, measured, node, r, sites
from verdict import verdict

table, findings = sites(4, 1).merge(pd.DataFrame({"hours": range(0, 72, 3)}), how="cross"), Findings(is_sound=True)
table = measured(table.assign(time=table.hours / 12 * PARAMETERS["range"]))
right = Dense(table).loglik
with node() as folder:
    table[["x", "y", "value"]].assign(
        date=[f"2023-07-0{1 + it // 24}" for it in table.hours], hour=table.hours % 24
    ).to_csv(folder / "data.csv", index=False)

    def loglik(time):
        return r(
            folder,
            f"""d <- transform(read.csv("data.csv"), date = as.Date(date))
          cholla_likelihood(value ~ 1, d, coords = ~ x + y, covariance = "spacetime",
            time = {time})(c(p, time_range = 0.5))""",
        )

    assert agrees(loglik('c("date", "hour")'), right)
    findings.loglik("~ date + hour", loglik("~ date + hour"), right)
verdict(findings.is_bug, findings.seen)
