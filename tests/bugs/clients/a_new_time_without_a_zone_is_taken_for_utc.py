"""Where the data's times have an offset, a new time without one is read on that clock, through every door."""

import cholla
import numpy as np
import pandas as pd
from _maps_common import FLAGS, PARAMETERS, Dense, Findings, node, r, shell, sites, unless_refused
from verdict import verdict

ZONE, WHEN, DAYS = "America/Los_Angeles", "2023-07-02 08:00", 0.2
table = sites(6, 1).merge(
    pd.DataFrame({"time": pd.date_range("2023-07-01", periods=30, freq="2h", tz=ZONE)}), how="cross"
)
table["value"] = 10 + 3 * np.sin(table.time.dt.hour * np.pi / 12) + np.random.default_rng(0).normal(0, 0.1, len(table))
new, findings = sites(3, 2), Findings()


def scaled(rows):
    return rows.assign(time=(rows.time - table.time[0]) / pd.Timedelta(days=DAYS) * PARAMETERS["range"])


right = Dense(scaled(table)).predict(scaled(new.assign(time=pd.Timestamp(WHEN, tz=ZONE))))[0]
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    new.to_csv(folder / "places.csv", index=False)
    model = cholla.Model(table, covariance="spacetime")

    def in_shell(*flags):
        printed = shell(
            "predict",
            folder / "data.csv",
            *FLAGS,
            "--intercept",
            "--covariance=spacetime",
            f"--with=time_range={DAYS}",
            *flags,
        )
        return printed and printed["prediction"]["mean"]

    for text, written in (f"{WHEN}-07:00", 'format(when, "%F %R%z")'), (WHEN, "when"):
        assert not findings.is_bug, findings.seen
        findings = Findings(is_sound=True)
        new.assign(time=text).to_csv(folder / "new.csv", index=False)
        findings.means("--set", in_shell("--at", folder / "places.csv", "--set", f"time={text}"), right)
        findings.means("--at", in_shell("--at", folder / "new.csv"), right)
        findings.means(
            "Python",
            unless_refused(
                lambda text=text: model.predict(PARAMETERS | {"time_range": DAYS}, new.assign(time=text)).mean
            ),
            right,
        )
        findings.means(
            "R",
            r(
                folder,
                f"""d <- transform(read.csv("data.csv"), time = as.POSIXct(substr(time, 1, 19), "{ZONE}"))
          when <- as.POSIXct("{WHEN}", "{ZONE}")
          write.csv(cbind(read.csv("places.csv"), time = {written}), "from_r.csv", row.names = FALSE)
          fit <- cholla(value ~ 1, d, covariance = "spacetime", effects = "none", fixed = c(p, time_range = {DAYS}))
          predict(fit, "from_r.csv")$mean""",
            ),
            right,
        )
verdict(findings.is_bug, findings.seen)
