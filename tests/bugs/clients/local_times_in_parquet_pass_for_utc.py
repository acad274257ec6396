"""A folder that mixes local times with times in a zone is refused, as Parquet and as CSV."""

import os

import pandas as pd
from _maps_common import accept_refusals, agrees
from _read_by_all import shell_refuses
from _thirty_rows import FLAGS, ROWS, loglik, scene
from verdict import verdict

accept_refusals("names no time zone")

TIMES, TABLE = pd.date_range("2024-01-01", periods=30, freq="h"), pd.DataFrame(ROWS, columns=["x", "y", "value"])


def as_csv_and_parquet(first_zone):
    for name, zone, rows in ("a", first_zone, slice(15)), ("b", "Europe/Berlin", slice(15, 30)):
        part = TABLE.assign(time=TIMES.tz_localize(zone))[rows]
        part.to_csv(f"csv/{name}.csv", index=False)
        part.to_parquet(f"parquet/{name}.parquet", index=False)
    return [loglik(it, "--covariance=spacetime", "--with=time_range=0.2") for it in ("csv", "parquet")]


with scene():
    os.mkdir("csv")
    os.mkdir("parquet")
    assert agrees(*as_csv_and_parquet("Europe/Berlin"))
    csv, parquet = as_csv_and_parquet(None)
    model = *FLAGS, "--covariance=spacetime", "--with=time_range=0.2"
    are_refused = all(shell_refuses("names no time zone", "loglik", it, *model) for it in ("csv", "parquet"))

verdict(not are_refused, f"as CSV: {csv or 'refused'}; as Parquet: {parquet or 'refused'}")
