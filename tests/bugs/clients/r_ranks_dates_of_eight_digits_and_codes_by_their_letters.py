"""R ranks dates of eight digits and codes by their letters.

`day >= "2024-02-15"` on 20240215, and `state > "4"` on codes, picked the wrong rows. `format(at, "%H") %in% c("7",
"8")` picked none. That broke P97.

Cause: such pairs were left to R, which compares their letters.

A right program picks the rows that are meant, or refuses.
"""

import numpy as np
import pandas as pd
from _maps_common import Dense, Findings, accept_refusals, agrees, node, r, survey
from verdict import verdict

draw = np.random.default_rng(1)
days = pd.Timestamp("2023-11-01") + pd.to_timedelta(draw.integers(0, 180, 150), "D")
states = draw.choice([1, 6, 36, 48], 150)
table = survey(150).assign(day=days.strftime("%Y%m%d"), state=[f"{it:02}" for it in states])
table["value"] += 0.5 * (days >= "2024-02-15")
accept_refusals("compares", "is compared with")

findings = Findings(is_sound=False)
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)

    def loglik(term):
        return r(folder, f'Sys.setlocale("LC_COLLATE", "C"); cholla_likelihood(value ~ I({term}), "data.csv")(p)')

    for term, plain, rows in (
        ('day >= "2024-02-15"', "day >= 20240215", days >= "2024-02-15"),
        ('state > "4"', "state > 4", states > 4),
    ):
        right = Dense(table, design=np.vander(rows + 0.0, 2)).loglik
        assert agrees(loglik(plain), right), "the control"
        findings.loglik(term, loglik(term), right)
verdict(findings.is_bug, findings.seen)
