"""Three local days with `--step 1` have three times (P99; maps.md: both ends count, and a day is a local day).

Hourly Parquet in a named zone gives four if the data has the repeated hour. A daily CSV file with offsets is told to
give `--step`, and then loses its last day in spring, and gains one in autumn. That one is refused, since offsets
do not tell when the clock changes. Half days follow the clock too, and an hour may be typed with few digits.
"""

import pandas as pd
from _maps_common import FLAGS, PARAMETERS, Dense, Findings, accept_refusals, measured, node, shell, sites
from verdict import verdict

accept_refusals("the clock may change within --period")


def at(places, first, last, step="24h"):
    hours = pd.date_range(f"2023-{first}", f"2023-{last}", freq="h", tz="Europe/Berlin")
    days = hours[hours.hour % int(step[:-1] or 1) == 0]
    scaled = (days - pd.Timestamp("2023-01-01", tz="UTC")) / pd.Timedelta(days=1) * PARAMETERS["range"]
    return places.merge(pd.DataFrame({"day": days, "time": scaled}), how="cross")


def note(kind, times, first, last, step=1, parts=1, is_in_doubt=False):
    rows, path = measured(at(sites(3, 1), *times)), folder / f"data.{kind}"
    getattr(rows.assign(time=rows.day), f"to_{kind}")(path, index=False)
    words = *FLAGS, "--intercept", "--covariance=spacetime", "--with=time_range=1", "--at", folder / "place.csv"
    found = shell("predict", path, *words, f"--period=2023-{first},2023-{last}", f"--step={step}")
    right = Dense(rows).predict(at(place, first[:5], f"{last[:5]} 23:59", f"{24 // parts}h"))[0].mean()
    if is_in_doubt:
        findings.refusal(f"{kind}, {first} to {last}", found)
    else:
        findings.means(f"{kind}, {first} to {last} by {step}", found and found["prediction"]["mean"], right)


place, findings = sites(1, 2), Findings()
with node() as folder:
    place.to_csv(folder / "place.csv", index=False)
    note("parquet", ("10-25", "10-28", "h"), "10-28", "10-30")
    note("csv", ("03-20", "04-05"), "03-22 00:00+01:00", "03-24 00:00+01:00")
    assert not findings.is_bug, findings.seen
    note("parquet", ("10-27", "10-31", "h"), "10-28", "10-30")
    note("parquet", ("10-27", "10-31", "h"), "10-28", "10-30", 0.5, 2)
    note("parquet", ("10-27", "10-31", "6h"), "10-28", "10-30", 0.25, 4)
    note("parquet", ("10-27", "10-31", "h"), "10-29+02:00", "10-29+02:00", 1 / 24, 24)
    note("csv", ("07-01", "07-03", "h"), "07-01", "07-02 23:00", 0.0416667, 24)
    note("csv", ("03-20", "04-05"), "03-25 00:00+01:00", "03-27 00:00+02:00", is_in_doubt=True)
    note("csv", ("10-20", "11-05"), "10-28+02:00", "10-30+01:00", is_in_doubt=True)
    note("csv", ("10-20", "11-05"), "10-28+02:00", "10-30+02:00", is_in_doubt=True)
verdict(findings.is_bug, findings.seen)
