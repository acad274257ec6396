"""A period over daily data in a named zone has each local day once (data.md: `--period` is on the data's clock)."""

import pandas as pd
from _maps_common import FLAGS, PARAMETERS, Dense, Findings, measured, node, shell, sites
from verdict import verdict


def at(places, first, last):
    days = pd.date_range(f"2023-{first}", f"2023-{last}", tz="Europe/Berlin")
    scaled = (days - pd.Timestamp("2023-01-01", tz="UTC")) / pd.Timedelta(days=1) * PARAMETERS["range"]
    return places.merge(pd.DataFrame({"day": days, "time": scaled}), how="cross")


def note(days, period, *flags):
    rows = measured(at(sites(5, 1), *days))
    rows.assign(time=rows.day).to_parquet(folder / "days.parquet")
    words = *FLAGS, "--intercept", "--covariance=spacetime", "--with=time_range=1", "--at", folder / "place.csv"
    found = shell("predict", folder / "days.parquet", *words, f"--period=2023-{period[0]},2023-{period[1]}", *flags)
    right = Dense(rows).predict(at(place, *period))[0].mean()
    findings.means(f"{period} {flags}", found and found["prediction"]["mean"], right)


place, findings = sites(1, 2), Findings(is_sound=True)
with node() as folder:
    place.to_csv(folder / "place.csv", index=False)
    note(("10-10", "10-21"), ("10-14", "10-16"), "--step=1")
    note(("10-10", "10-21"), ("10-20", "10-22"))
    assert not findings.is_bug, findings.seen
    note(("10-24", "11-04"), ("10-28", "10-30"), "--step=1")
    note(("10-18", "10-29"), ("10-28", "10-30"))
    note(("03-22", "04-02"), ("03-25", "03-27"), "--step=1")
verdict(findings.is_bug, findings.seen)
