"""The changelog says to make any screening under replicates again. But a fit that 5f7bdd7f saved from a file that is
not in the order of time still takes its replicates in the order of their first rows, flags 42 sound rows and misses
3 faulty ones.

The cause: such a file has no `replicate_order`, and `load` does not work it out. It breaks P112, and maps.md's "The
order of the file does not matter". The file is here made by taking that field out of a new one, which is the
control. R's fit is made by numbering its replicates at random.
"""

import json
import zipfile

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, factor, node, r, sites
from verdict import verdict

random, stations, parameters = np.random.default_rng(5), sites(25, 1), PARAMETERS | {"nugget": 0.1}
lower = factor(stations, parameters)
table = pd.concat(
    [stations.assign(station=range(25), day=it, value=3 + lower @ random.normal(size=25)) for it in range(90)],
    ignore_index=True,
)
table["value"] += (is_faulty := (table["station"] == 7) & table["day"].between(35, 54))

IN_R = """fit <- cholla(value ~ 1, "data.csv", replicate = ~ day, fixed = replace(p, "nugget", 0.1))
set.seed(1); firsts <- sample(90); fit$spatial$replicates <- fit$spatial$replicates[firsts]
fit$spatial$columns[["(replicate)"]] <- match(fit$spatial$columns[["(replicate)"]], firsts)
cholla_validate(fit, screen = TRUE)$rows$flagged"""


def wrong_flags(path):
    return int(((cholla.load(path).validate(screen=True).rows["flagged"].sort_index() > 0) != is_faulty).sum())


with node() as folder:
    cholla.Model(table.sample(frac=1, random_state=1), replicate="day").fit(fixed=parameters).save(folder / "new.zip")
    assert wrong_flags(folder / "new.zip") <= 2, "the control"
    with zipfile.ZipFile(folder / "new.zip") as new, zipfile.ZipFile(folder / "old.zip", "w") as old:
        described = json.loads(new.read("fit.json"))
        del described["marks"]["replicate_order"]
        for name in new.namelist():
            old.writestr(name, json.dumps(described) if name == "fit.json" else new.read(name))
    table.to_csv(folder / "data.csv", index=False)
    found = wrong_flags(folder / "old.zip"), int(((r(folder, IN_R) > 0) != is_faulty).sum())
verdict(max(found) > 2, f"in Python and R, {found} rows are flagged wrongly or missed")
