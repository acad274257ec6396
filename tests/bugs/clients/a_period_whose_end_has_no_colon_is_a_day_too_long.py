"""A period's end is a whole day if, and only if, it has no time of day, however that is written."""

import numpy as np
import pandas as pd
from _maps_common import FLAGS, PARAMETERS, Dense, Findings, node, shell, sites
from verdict import verdict

DAYS, hours = 0.2, pd.date_range("2023-07-01", periods=48, freq="h")


def at(places, times):
    return places.merge(pd.DataFrame({"time": times}), how="cross")


def scaled(rows):
    return rows.assign(time=(rows.time - hours[0]) / pd.Timedelta(days=DAYS) * PARAMETERS["range"])


table, place, findings = at(sites(5, 1), hours), sites(1, 2), Findings(is_sound=True)
table["value"] = 10 + 3 * np.sin(table.time.dt.hour * np.pi / 12) + np.random.default_rng(0).normal(0, 0.1, len(table))
hourly = Dense(scaled(table)).predict(scaled(at(place, hours)))[0]
with node() as folder:
    table.assign(time=table.time.dt.strftime("%Y%m%d%H%M")).to_csv(folder / "data.csv", index=False)
    place.to_csv(folder / "place.csv", index=False)

    def check(period, times):
        model = *FLAGS, "--intercept", "--covariance=spacetime", f"--with=time_range={DAYS}", "--effects=none"
        printed = shell("predict", folder / "data.csv", *model, "--at", folder / "place.csv", "--period", period)
        findings.means(period, printed and printed["prediction"]["mean"], hourly[times].mean())

    check("2023-07-01 06:00,2023-07-01 09:00", slice(6, 10))
    check("2023-07-01,2023-07-01", slice(24))
    for period in "202307010600,202307010900", "2023-07-01T06,2023-07-01T09", "2023-07-01 6 AM,2023-07-01 9 AM":
        check(period, slice(6, 10))
    check("2023-07-01+00:00,2023-07-01+00:00", slice(24))
verdict(findings.is_bug, findings.seen)
