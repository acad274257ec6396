"""After `value ~ . - day` on a file, R refuses to predict for the next day, as "a new level". And it refuses `. - day +
as.numeric(day)` on a frame, with the advice to write `as.numeric(day)`.

`uses_of_terms` (clients/r/R/reader.R) still counts a subtracted column as a term. 6571e242 spared only one check, of
frames.
"""

from _maps_common import Findings, accept_refusals, node, r, survey
from verdict import verdict


def means(terms, data):
    frame = 'frame <- transform(read.csv("sites.csv"), day = as.Date(day))'
    return r(
        folder, f"{frame}; predict(cholla(value ~ {terms}, {data}, fixed = p), transform(frame, day = day + 1))$mean"
    )


findings = Findings()
accept_refusals("is a new level", "may be levels or a trend")
with node() as folder:
    survey(60).assign(height=range(60), day=["2024-03-01", "2024-03-02"] * 30).to_csv(folder / "sites.csv", index=False)
    for more, data in ("", '"sites.csv"'), ("+ as.numeric(day)", "frame"):
        findings.means(
            f". - day {more} on {data}", means(f". - x - y - day {more}", data), means(f"height {more}", data) + 0
        )

verdict(findings.is_bug, findings.seen)
