"""The data's moments are in Berlin. R takes new sites' text, as `format()` makes it of those same moments, for UTC, and predicts an hour off."""

from _maps_common import Findings, node, r, survey
from verdict import verdict

findings = Findings()
with node() as folder:
    survey(60).to_csv(folder / "data.csv", index=False)

    def means(zone, new):
        return r(folder, f"""d <- transform(read.csv("data.csv"), time = as.POSIXct("2021-01-04 05:00:00", "{zone}") + 1800 * 1:60)
          fit <- cholla(value ~ 1, d, covariance = "spacetime", fixed = c(p, time_range = 0.1))
          predict(fit, transform(d, time = {new}))$mean""")

    right = means("Europe/Berlin", "time")
    findings.means("text in Berlin", means("Europe/Berlin", "format(time)"), right)
    findings.is_sound = True
    findings.means("control, text that says UTC", means("Europe/Berlin", 'format(time, "%F %TZ", tz = "UTC")'), right)
    findings.means("control, all in UTC", means("UTC", "format(time)"), right)
verdict(findings.is_bug, findings.seen)
