"""The reader knows that a file's column holds dates or codes, yet these formulas get another meaning than from Parquet.

Whether a formula gets dates, text or numbers goes by lists of its syntax, and whatever is not listed is worked out on
the wrong type. R's `as.Date()`, which the refusals advise, reads 25/02/2024 as a day of the year 25, and `as.POSIXct()`
drops the hours after a `T`. Pandas swaps the day and the month of 09/03/2024.

"Files and data frames mean the same in all three" (data.md). A right program gives the answer for Parquet. In the
controls the same table is Parquet.
"""

import warnings

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, agrees, node, r, survey, unless_refused
from verdict import verdict

warnings.simplefilter("ignore")
draw, findings = np.random.default_rng(0), Findings()
table = survey(120).assign(state=["01", "06", "36", "48"] * 30, h=draw.random(120))
table["day"] = pd.Timestamp("2024-03-01") + pd.to_timedelta(draw.integers(0, 20, 120), "D")
table["when"] = (table.day + pd.to_timedelta(draw.integers(0, 24, 120), "h")).dt.tz_localize("UTC")
table["value"] += 2 * (table.day.dt.day_of_week == 6)
IN_R = {
    'I(weekdays(as.Date(day)) == "Sunday")': table.day.dt.day_of_week == 6,
    'ifelse(day == as.Date("2024-03-09"), 0, h)': table.h * (table.day != "2024-03-09"),
    'as.numeric(as.POSIXct(when, tz = "UTC"))': (table.when - table.when[0]).dt.total_seconds(),
    'I(trimws(state) %in% c("06", "36"))': table.state.isin(["06", "36"]),
}
IN_PYTHON = {
    "I(h * day.ne('2024-03-09'))": table.h * (table.day != "2024-03-09"),
    "I(day.astype('datetime64[ns]').dt.day_of_week == 6)": table.day.dt.dayofweek == 6,
}
with node() as folder:
    table.to_parquet(folder / "data.parquet")
    written = table.assign(day=table.day.dt.strftime("%d/%m/%Y"), when=table.when.dt.strftime("%Y-%m-%dT%H:%M:%SZ"))
    written.to_csv(folder / "data.csv", index=False)

    def loglik(term, file):
        if term in IN_R:
            return r(folder, f'Sys.setlocale("LC_TIME", "C"); cholla_likelihood(value ~ {term}, "{file}")(p)')
        return unless_refused(lambda: cholla.Model(folder / file, f"value ~ {term}").loglik(PARAMETERS))

    for term, column in (IN_R | IN_PYTHON).items():
        right = Dense(table, design=np.column_stack([np.ones(120), column])).loglik
        assert agrees(loglik(term, "data.parquet"), right), f"the control of {term}"
        findings.loglik(term, loglik(term, "data.csv"), right)
verdict(findings.is_bug, findings.seen)
