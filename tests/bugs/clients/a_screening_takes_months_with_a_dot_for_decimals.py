"""Monthly replicates are labelled `01.2015`, as is usual where dates are `31.01.2015`. One sensor is off for 20 months.
A screening gets 36 rows wrong, with no warning. `01/2015` and `01-2015`, the control, give one.

The cause: `Levels::order` (table/src/order.rs) tries numbers first, and 1.2015 < 1.2016 < 2.2015. It breaks P112 and
maps.md's "months by time". A right program takes these as months, or says that they give no order.
"""

import warnings

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, factor, node, sites
from verdict import verdict

random, stations, parameters = np.random.default_rng(5), sites(14, 1), PARAMETERS | {"nugget": 0.1}
lower, months = factor(stations, parameters), pd.date_range("2015-01-01", periods=60, freq="MS")
table = pd.concat([stations.assign(month=it, value=3 + lower @ random.normal(size=14)) for it in months])
table["value"] += (is_faulty := (table.index == 7) & table["month"].between(months[20], months[39]).to_numpy())


def wrong_in_silence(spelling):
    table.assign(month=table["month"].dt.strftime(spelling)).to_csv(folder / "data.csv", index=False)
    with warnings.catch_warnings(record=True) as given:
        warnings.simplefilter("always")
        rows = cholla.Model(folder / "data.csv", replicate="month").validate(parameters, screen=True).rows
    has_warned = any("do not give their order" in str(it.message) for it in given)
    return 0 if has_warned else int(((rows["flagged"].to_numpy() > 0) != is_faulty).sum())


with node() as folder:
    assert wrong_in_silence("%m-%Y") <= 2, "the control"
    found = wrong_in_silence("%m.%Y")
verdict(found > 2, f"{found} rows are flagged wrongly or missed, with no warning")
