"""R misreads dates and codes in the formula of a scale.

`scale = ~ I(at >= "2024-02-15 12:00")` depended on the computer's time zone, and `"1"` missed the code `01`. That
broke P97.

Cause: the scale got none of the stand-ins and guards that the mean gets. Its terms were also parsed again from their
labels, so `(h > 3):g` lost its brackets, and a file's `z` stayed a coordinate though the scale used it.

A right program picks the rows that the term names, or refuses the codes as it does in the mean.
"""

import numpy as np
import pandas as pd
from _clients_dense import scaled_loglik
from _maps_common import Dense, Findings, accept_refusals, agrees, node, r, survey
from verdict import verdict

draw = np.random.default_rng(3)
moments = pd.Timestamp("2024-02-14") + pd.to_timedelta(draw.integers(0, 72, 200), "h")
months = draw.integers(1, 13, 200)
is_late, is_winter = np.asarray(moments >= "2024-02-15 12:00"), np.isin(months, [1, 2, 12])
table = survey(200).assign(
    at=moments.strftime("%Y-%m-%dT%H:%M:%S"), month=[f"{it:02}" for it in months], late=is_late + 0
)
accept_refusals("write it with its zeros")


def right(rows):
    return scaled_loglik(table, np.exp(0.5 * (rows - rows.mean())))


findings = Findings(is_sound=True)
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)

    def loglik(zone, mean, scale=None):
        further, point = (f", scale = ~ {scale}", "unname(c(p, 0.5))") if scale else ("", "p")
        return r(folder, f'Sys.setenv(TZ = "{zone}"); cholla_likelihood(value ~ {mean}, "data.csv"{further})({point})')

    assert agrees(loglik("America/New_York", "1", "late"), right(is_late)), "the control"
    for zone, term in ("America/New_York", 'I(at >= "2024-02-15 12:00")'), ("UTC", 'I(at >= "2024-02-15T12:00")'):
        assert agrees(loglik(zone, term), Dense(table, design=np.vander(is_late + 0.0, 2)).loglik), (
            "the control, in the mean"
        )
        findings.loglik(f"{term} in {zone}", loglik(zone, "1", term), right(is_late))
    term = 'I(month %in% c("1", "2", "12"))'
    assert loglik("UTC", term) is None, "the control, in the mean"
    if (found := loglik("UTC", "1", term)) is not None:
        findings.loglik(term, found, right(is_winter))
verdict(findings.is_bug, findings.seen)
