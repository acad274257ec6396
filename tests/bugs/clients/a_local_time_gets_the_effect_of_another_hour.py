"""Labels of new sites find their own level: a moment on the data's clock or in any zone, and never in another case.

A formula of R on a file's times takes the hours of new ones on the data's clock.
"""

import cholla
import numpy as np
import pandas as pd
from _maps_common import FLAGS, PARAMETERS, Findings, advised, measured, node, r, shell, sites, unless_refused
from _read_by_all import shell_refuses
from verdict import verdict

hours = pd.date_range("2023-07-01", periods=6, freq="h", tz="Europe/Berlin")
rows = measured(sites(60, 1)).assign(time=hours.repeat(10), area=np.repeat(["urban", "rural"], 30))
rows["value"] += 2 * np.sin(rows.time.dt.hour)
new, findings, point = sites(2, 2), Findings(is_sound=True), PARAMETERS | {"effect_variance": 2}
# The data lacks the second.
when = pd.DatetimeIndex([hours[3], hours[3] + pd.Timedelta(days=1)])
with node() as folder:
    data, at = folder / "data.csv", folder / "new.csv"
    rows.to_csv(data, index=False)
    words = "predict", data, *FLAGS, "--intercept", "--with=effect_variance=2", "--at", at
    frame = 'transform(read.csv("data.csv"), time = as.POSIXct(substr(time, 1, 19), "Europe/Berlin"))'
    moments = 'transform(read.csv("new.csv"), time = as.POSIXct(time, "Europe/Berlin"))'

    def in_r(data='"data.csv"', new='"new.csv"', effects="time"):
        return (
            f'predict(cholla(value ~ 1, {data}, effects = "{effects}", fixed = c(p, effect_variance = 2)), {new})$mean'
        )

    def in_python(data=data, effects="time"):
        return cholla.Model(data, effects=effects).predict(point, at).mean

    new.assign(time=when).to_csv(at, index=False)
    right = shell(*words, "--effects=time")["prediction"]["mean"]
    for name, times in ("in UTC", when.tz_convert("UTC")), ("without a zone", when.tz_localize(None)):
        new.assign(time=times).to_csv(at, index=False)
        findings.means(f"shell, {name}", shell(*words, "--effects=time")["prediction"]["mean"], right)
        findings.means(f"Python, {name}", unless_refused(in_python), right)
        findings.means(f"a frame of Python, {name}", unless_refused(lambda: in_python(rows)), right)
        findings.means(f"R, {name}", r(folder, in_r()), right)
        findings.means(f"a frame of R, {name}", r(folder, in_r(frame)), right)
    findings.means("new moments in R", r(folder, in_r(new=moments)), right)

    new.assign(area="Urban", time=when.tz_convert("UTC")).to_csv(at, index=False)
    formula = "value ~ as.numeric(substr(time, 12, 13))"
    by_hour = f'cholla({formula}, "data.csv", covariance = "spacetime", effects = "none", fixed = c(p, time_range = 1))'
    refused = {
        "shell": shell_refuses("spelt nearly", *words, "--effects=area"),
        "Python": advised(lambda: in_python(effects="area"), "spelt nearly", lambda: None) is None,
        "R": r(folder, f'advised({in_r(effects="area")}, "spelt nearly", NULL)') is None,
    }
    findings.note(not all(refused.values()), f"refused: {refused}")
    new.assign(time=when).to_csv(folder / "local.csv", index=False)
    from_utc, from_local = (r(folder, f'predict({by_hour}, "{it}")$mean') for it in ("new.csv", "local.csv"))
    findings.means("hours in R", from_utc, from_local)
verdict(findings.is_bug, findings.seen)
