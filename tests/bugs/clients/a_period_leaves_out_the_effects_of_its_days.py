"""If the effects are those of the time, each time of a period has its own."""

import numpy as np
from _maps_common import FLAGS, Findings, node, shell, sites, survey
from verdict import verdict

table, findings = survey(200).assign(day=np.repeat(np.arange(1, 11), 20)), Findings(is_sound=True)
table["value"] += np.array([-4, -2, 6, 5, 7, -3, 0, -5, 1, -4])[table.day - 1]
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    sites(1, 2).to_csv(folder / "place.csv", index=False)

    def predicted(*flags):
        model = (
            *FLAGS,
            "--intercept",
            "--covariance=spacetime",
            "--with=time_range=2,effect_variance=25",
            "--time=day",
            "--effects=day",
        )
        printed = shell("predict", folder / "data.csv", *model, "--at", folder / "place.csv", *flags)
        return printed and printed["prediction"]["mean"]

    daily = {day: predicted(f"--set=day={day}")[0] for day in (3, 4, 5)}
    assert all(abs(mean - table.value[table.day == day].mean()) < 2.5 for day, mean in daily.items()), daily
    findings.means("--period 3,3 against --set day=3", predicted("--period=3,3"), daily[3])
    findings.means(
        "--period 3,5 against the mean of its days", predicted("--period=3,5"), np.mean(list(daily.values()))
    )
verdict(findings.is_bug, findings.seen)
