"""Zoned moments keep their clock as objects in a frame, and as categories in Parquet (data.md, the rule for times)."""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Findings, node, sites, unless_refused
from verdict import verdict

hours = pd.date_range("2023-07-01", periods=30, freq="2h", tz="America/Los_Angeles")
table = sites(6, 1).merge(pd.DataFrame({"time": hours}), how="cross")
table["value"] = 10 + 3 * np.sin(table.time.dt.hour * np.pi / 12) + np.random.default_rng(0).normal(0, 0.1, len(table))
findings = Findings(is_sound=True)


def predicted(data, when):
    new, point = sites(3, 2).assign(time=when), PARAMETERS | {"time_range": 0.2}
    return unless_refused(lambda: cholla.Model(data, covariance="spacetime").predict(point, new).mean)


def with_weekends(data):
    return unless_refused(lambda: cholla.Model(data, "value ~ I(time.dt.dayofweek >= 5)").loglik(PARAMETERS))


with node() as folder:
    right = np.asarray(predicted(table, "2023-07-02 08:00-07:00"))
    assert np.allclose(predicted(table, "2023-07-02 08:00"), right)
    table.astype({"time": "category"}).to_parquet(folder / "data.parquet")
    for what, data in ("objects", table.astype({"time": object})), ("categories", folder / "data.parquet"):
        findings.means(f"{what}, a map for 08:00", predicted(data, "2023-07-02 08:00"), right)
        findings.loglik(f"{what}, weekends", with_weekends(data), with_weekends(table))
verdict(findings.is_bug, findings.seen)
