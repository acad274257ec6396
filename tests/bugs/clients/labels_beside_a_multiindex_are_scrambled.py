"""Beside a MultiIndex, a series of labels with the same levels in another order is scrambled, and one with pandas' default index raises a ValueError."""

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Findings, node, survey
from verdict import verdict

findings = Findings()
flat = survey(120).assign(station=np.arange(120) // 4, year=2000 + np.arange(120) % 4, region=np.arange(120) % 5)
table = flat.groupby(["station", "year"]).mean()
with node():
    prediction = cholla.Model(table, "value ~ 1").predict(PARAMETERS, table, draws=5, seed=1)
    right = prediction.regions(table.region.to_numpy())["mean"]
    for what, labels in {
        "control, shuffled": table.region.sample(frac=1, random_state=1),
        "a. year, station": flat.groupby(["year", "station"]).region.mean(),
        "b. default index": pd.Series(table.region.to_numpy()),
    }.items():
        try:
            findings.means(what, prediction.regions(labels)["mean"], right)
        except cholla.InvalidInput:
            findings.means(what, None, right)
        except (ValueError, TypeError) as error:
            findings.note(True, f"{what}: {error!r:.60}")
verdict(findings.is_bug, findings.seen)
