"""Parquet names its zone, in any unit of time. New times are on that clock, also in a season that the data lacks."""

import cholla
import geopandas
import pandas as pd
from _maps_common import FLAGS, PARAMETERS, Dense, Findings, measured, node, r, shell, sites, unless_refused
from _read_by_all import shell_refuses
from verdict import verdict

ZONE, SUMMER, SKIPPED = "Europe/Berlin", "2023-03-26 04:00", "2023-03-26 02:30"
times = pd.date_range("2023-03-25", "2023-03-26 01:00", freq="h", tz=ZONE)


def scaled(places, times):
    return places.merge(pd.DataFrame({"when": times}), how="cross").assign(
        time=lambda it: (it.when - pd.Timestamp("2023-03-25", tz=ZONE)) / pd.Timedelta(days=1) * PARAMETERS["range"]
    )


rows, place, findings = measured(scaled(sites(5, 1), times)), sites(1, 2), Findings(is_sound=True)
right = Dense(rows).predict(scaled(place, [pd.Timestamp(SUMMER, tz=ZONE)]))[0]
short_day = pd.date_range("2023-03-26", periods=23, freq="h", tz=ZONE)
with node() as folder:
    data, new = folder / "data.parquet", folder / "new.csv"
    place.to_csv(folder / "place.csv", index=False)
    place.assign(time=SUMMER).to_csv(new, index=False)
    words = "predict", data, *FLAGS, "--intercept", "--covariance=spacetime", "--with=time_range=1", "--at"

    def in_python(new=new):
        return cholla.Model(data, covariance="spacetime").predict(PARAMETERS | {"time_range": 1}, new).mean

    fit = 'cholla(value ~ 1, "data.parquet", covariance = "spacetime", effects = "none", fixed = c(p, time_range = 1))'
    for unit in "s", "us", "ns":
        rows.assign(time=rows.when.dt.as_unit(unit)).to_parquet(data, use_deprecated_int96_timestamps=unit == "ns")
        findings.means(f"shell, {unit}", shell(*words, new)["prediction"]["mean"], right)
        findings.means(f"Python, {unit}", unless_refused(in_python), right)
        findings.means(f"R, {unit}", r(folder, f'predict({fit}, "new.csv")$mean'), right)
    found = r(folder, f'predict({fit}, transform(read.csv("new.csv"), time = as.Date(time)))$mean')
    findings.means("a date in R", found, Dense(rows).predict(scaled(place, short_day[:1]))[0])
    points = geopandas.points_from_xy(place.x, place.y)
    geopandas.GeoDataFrame({"time": [pd.Timestamp(SUMMER)]}, geometry=points).to_file(folder / "new.fgb")
    findings.means("points in Python", in_python(folder / "new.fgb"), right)
    findings.means("points in R", r(folder, f'predict({fit}, "new.fgb")$mean'), right)
    found = shell(*words, folder / "place.csv", "--period=2023-03-26,2023-03-26")["prediction"]["mean"]
    findings.means("a day of 23 hours", found, Dense(rows).predict(scaled(place, short_day))[0].mean())
    is_refused = shell_refuses("skips it", *words, folder / "place.csv", f"--set=time={SKIPPED}")
    findings.note(not is_refused, f"a time that the clock skips is refused: {is_refused}")
verdict(findings.is_bug, findings.seen)
