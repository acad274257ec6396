"""Data at noon and midnight in Berlin ends before summer time does. A period over the change then leaves the clock and
gains a seventh time in three days, unless `--step 0.5` repeats the data's own spacing.

maps.md says that parts of a day over an hour follow a named zone's clock (P99). Without a step, `follows_the_clock`
(crates/cholla/src/cli/predict/period.rs:132) does so only if the data itself spans a change.
"""

import pandas as pd
from _maps_common import FLAGS, PARAMETERS, Dense, Findings, accept_refusals, measured, node, shell, sites
from verdict import verdict


def at(places, first, last):
    days = pd.date_range(f"2023-{first}", f"2023-{last} 12:00", freq="12h").tz_localize("Europe/Berlin")
    scaled = (days - pd.Timestamp("2023-01-01", tz="UTC")) / pd.Timedelta(days=1) * PARAMETERS["range"]
    return places.merge(pd.DataFrame({"day": days, "time": scaled}), how="cross")


def predicted(period, *step):
    words = *FLAGS, "--intercept", "--covariance=spacetime", "--with=time_range=1", "--at", folder / "place.csv"
    return shell("predict", folder / "data.parquet", *words, f"--period={period}", *step)


def note(what, *step):
    found = predicted("2023-10-28,2023-10-30", *step)
    findings.means(what, found["prediction"]["mean"], Dense(rows).predict(at(place, "10-28", "10-30"))[0].mean())


place, rows, findings = sites(1, 2), measured(at(sites(3, 1), "10-22", "10-28")), Findings()
with node() as folder:
    place.to_csv(folder / "place.csv", index=False)
    rows.assign(time=rows.day).to_parquet(folder / "data.parquet")
    note("with --step", "--step=0.5")
    assert not findings.is_bug, findings.seen
    note("without")
    # A forecast's hours, which are 00:00 and 12:00 in UTC.
    accept_refusals("may follow UTC or their own clock")
    hours = rows.day.dt.tz_localize(None).dt.tz_localize("UTC").dt.tz_convert("America/New_York")
    rows.assign(time=hours).to_parquet(folder / "data.parquet")
    assert predicted("2023-10-28,2023-10-30")
    findings.refusal("hours of UTC", predicted("2023-11-04,2023-11-06"))
verdict(findings.is_bug, findings.seen)
