"""R misreads the moments of a GeoPackage (also GeoJSON, FlatGeobuf): it drops their offset from UTC, and takes those without
one for the session's local time. So one file gives other numbers in R than in Python, and other ones in Berlin than in London.

That breaks P83, P84 and docs/data.md ("read a file by the same rules", dates "are in UTC"). A right client agrees with the CSV.
"""

import os

import cholla
import geopandas
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, UTM, Findings, node, r, survey
from verdict import verdict

data, findings = survey(), Findings(is_sound=True)
# Noon and so on, over twenty days round the start of summer time.
hours = 24 * np.random.default_rng(0).integers(0, 20, len(data)) + np.random.default_rng(1).integers(6, 20, len(data))
data["time"] = pd.Timestamp("2021-03-20") + pd.to_timedelta(hours, "h")
new, point = data.head(20).drop(columns="value").assign(x=lambda it: it.x + 100), PARAMETERS | {"time_range": 2.0}
with node() as folder:
    data.to_csv(folder / "data.csv", index=False)
    new.assign(time=new.time.dt.tz_localize("UTC")).to_csv(folder / "new.csv", index=False)
    model = cholla.Model(folder / "data.csv", covariance="spacetime")
    loglik, means = model.loglik(point), model.predict(point, folder / "new.csv").mean
    # The first is the control. All the files hold the same moments.
    for stored, session, name in [
        (None, "UTC", "a.gpkg"), (None, "Europe/Berlin", "b.gpkg"), ("Europe/Berlin", "UTC", "c.gpkg"),
        ("America/St_Johns", "Asia/Tokyo", "d.geojson"), ("Asia/Kolkata", "Europe/Berlin", "e.fgb"),
    ]:
        time = data.time.dt.tz_localize("UTC").dt.tz_convert(stored) if stored else data.time
        points = geopandas.points_from_xy(data.x, data.y, crs=UTM)
        geopandas.GeoDataFrame({"value": data.value, "time": time}, geometry=points).to_file(folder / name)
        what = f"{name}, zone in the file {stored}, TZ={session}"
        findings.loglik(f"Python, {what}", cholla.Model(folder / name, covariance="spacetime").loglik(point), loglik)
        os.environ["TZ"] = session
        found = r(folder, f'fit <- cholla(value ~ 1, "{name}", covariance = "spacetime", fixed = c(p, time_range = 2)); '
                  'c(fit$loglik, predict(fit, "new.csv")$mean)')
        findings.loglik(f"R, {what}", None if found is None else found[0], loglik)
        findings.means("R", None if found is None else found[1:], means)
verdict(findings.is_bug, findings.seen)
