"""A formula takes the day of a time on the file's own clock, in CSV and in Parquet alike."""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, agrees, measured, node, r, sites, unless_refused
from verdict import verdict

times = pd.date_range("2023-07-01", periods=40, freq="7h", tz="Australia/Brisbane")
table, findings = sites(4, 1).merge(pd.DataFrame({"time": times}), how="cross"), Findings(is_sound=True)
scaled, weekend = (
    measured(table.assign(time=(table.time - times[0]) / pd.Timedelta(days=0.3) * PARAMETERS["range"])),
    table.time.dt.day_of_week > 4,
)
table["value"] = scaled["value"] = scaled.value - 3 * weekend
right = Dense(scaled, design=np.vander(weekend.astype(float), 2)).loglik
with node() as folder:

    def in_python(data):
        def model():
            return cholla.Model(data, "value ~ I(time.dt.day_of_week > 4)", covariance="spacetime")

        return unless_refused(lambda: model().loglik(PARAMETERS | {"time_range": 0.3}))

    assert agrees(in_python(table), right)
    table.to_csv(folder / "data.csv", index=False)
    table.to_parquet(folder / "data.parquet")
    for file in "data.csv", "data.parquet", "dat*.parquet":
        findings.loglik(f"{file} in Python", in_python(folder / file), right)
        formula = 'value ~ I(format(as.Date(time), "%u") > "5")'
        in_r = f'cholla_likelihood({formula}, "{file}", covariance = "spacetime")(c(p, time_range = 0.3))'
        findings.loglik(f"{file} in R", r(folder, in_r), right)
verdict(findings.is_bug, findings.seen)
