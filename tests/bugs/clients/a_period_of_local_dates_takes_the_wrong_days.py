"""The ends of a period are on the data's clock, so days from local midnight give the same means in any zone."""

import pandas as pd
from _maps_common import FLAGS, PARAMETERS, Dense, Findings, measured, node, shell, sites
from verdict import verdict


def at(places, days):
    return places.merge(pd.DataFrame({"day": days}), how="cross").assign(time=lambda it: it.day * PARAMETERS["range"])


rows, place, findings = measured(at(sites(6, 1), range(1, 15))), sites(1, 2), Findings(is_sound=True)
with node() as folder:
    place.to_csv(folder / "place.csv", index=False)
    words = *FLAGS, "--intercept", "--covariance=spacetime", "--with=time_range=1", "--at", folder / "place.csv"
    for offset in "+00:00", "+01:00", "-07:00":
        rows.assign(time=[f"2023-02-{day:02} 00:00:00 {offset}" for day in rows.day]).to_csv(
            folder / "days.csv", index=False
        )
        for first, last in (6, 6), (6, 8):
            found = shell("predict", folder / "days.csv", *words, f"--period=2023-02-{first:02},2023-02-{last:02}")
            right = Dense(rows).predict(at(place, range(first, last + 1)))[0].mean()
            findings.means(f"days {first} to {last} at {offset}", found and found["prediction"]["mean"], right)
verdict(findings.is_bug, findings.seen)
