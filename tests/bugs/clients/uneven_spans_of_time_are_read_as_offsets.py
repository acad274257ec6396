"""`06:00-08:00` is refused as a span of time, even if the spans differ in length or one ends at midnight (N59)."""

import pandas as pd
from _maps_common import FLAGS, Findings, node, survey
from _read_by_all import shell_refuses
from verdict import verdict


def is_refused(*spans):
    times = pd.Series([f"2023-07-0{day} {span}" for day in (1, 2, 3) for span in spans])
    survey(10 * len(times)).assign(time=times.repeat(10).array).to_csv(folder / "data.csv", index=False)
    model = *FLAGS, "--covariance=spacetime", "--with=time_range=1"
    return shell_refuses("span of time", "loglik", folder / "data.csv", *model)


findings = Findings()
with node() as folder:
    assert is_refused("06:00-07:00", "07:00-08:00", "08:00-09:00")
    for spans in ["06:00-08:00", "08:00-09:00", "09:00-12:00"], ["00:00-12:00", "12:00-00:00"]:
        refused = is_refused(*spans)
        findings.note(not refused, f"{spans} are refused: {refused}")
verdict(findings.is_bug, findings.seen)
