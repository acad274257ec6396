"""After an upgrade, Python refuses a fit that it had left running: "fit 2 was not submitted for this model" (P54, N37).

It compares the datasets' ids, and releases write other bytes for the same numbers.
A right program returns the fit, and still refuses it for data that differ in one bit.
"""

import math

import cholla
import pandas as pd
from old_sessions import ARCHIVES, upgraded
from verdict import verdict


def collected(data, cluster, fit):
    try:
        return cholla.Model(data, cluster=cholla.Cluster(cluster.urls[0], cluster.token)).wait(fit["id"]).loglik
    except cholla.InvalidInput as error:
        return str(error)


wrong = {}
for release in ARCHIVES:
    with upgraded(release) as (cluster, folder, answers):
        if (found := collected(folder / "data.csv", cluster, answers["fit"])) != answers["fit"]["loglik"]:
            wrong[release] = found
        other = pd.read_csv(folder / "data.csv", dtype=str).map(float)
        other.loc[399, "value"] = math.nextafter(other.loc[399, "value"], 0)
        for data in other, other[:399]:
            assert "not submitted for this model" in collected(data, cluster, answers["fit"])

verdict(bool(wrong), str(wrong or f"the fits of {list(ARCHIVES)} were collected"))
