"""A column from pandas' `to_period` is read from Parquet as its bare ordinals, though the file names its type (P97).

So months become a trend where the CSV file has a factor, and hours are counted as days. Either may be refused instead.
"""

import numpy as np
import pandas as pd
from _maps_common import FLAGS, Dense, Findings, accept_refusals, node, shell, survey
from _read_by_all import assert_logliks, logliks
from verdict import verdict

accept_refusals("has the type pandas.period")


def in_time(name):
    found = shell("loglik", folder / name, *FLAGS, "--intercept", "--covariance=spacetime", "--with=time_range=1")
    return found and found["loglik"]


findings, nth = Findings(is_sound=False), np.arange(60)
with node() as folder:
    months = pd.to_datetime(["2023-01-05", "2023-02-05", "2023-07-05"])[nth % 3].to_period("M")
    hours = pd.date_range("2023-01-01", periods=12, freq="h")[nth % 12].to_period("h")
    table = survey(60).assign(month=months, time=hours)
    (folder / "parts").mkdir()
    table.to_csv(folder / "data.csv", index=False)
    table.to_parquet(folder / "parts/data.parquet")
    right = Dense(survey(60), design=pd.get_dummies(nth % 3)).loglik
    assert_logliks(logliks(folder, "data.csv", "month"), right)
    for door, found in logliks(folder, "parts", "month").items():
        findings.loglik(f"months, {door}", found, right)
    findings.loglik("hours, shell", in_time("parts/data.parquet"), in_time("data.csv"))
verdict(findings.is_bug, findings.seen)
