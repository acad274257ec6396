"""The shell of 5f7bdd7f screens a file that is in the order of time, with replicates `31/12/2015` or `Jan 2015`. On its
own cluster one row is wrong. Once the cluster is upgraded, the same command gets dozens wrong, with no warning.

The cause: that shell numbers the replicates by their letters, and its nodes went by the first rows. Today's nodes go by
the numbers. It breaks P112. A right program flags the same rows, or warns. The control is today's shell.
"""

import json
import subprocess

import cluster
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, factor, node, sites
from _operator_nodes import earlier
from verdict import verdict

EARLIER, NOW = earlier("5f7bdd7f"), cluster.BINARY
random, stations, parameters = np.random.default_rng(5), sites(14, 1), PARAMETERS | {"nugget": 0.1}
lower, months = factor(stations, parameters), pd.date_range("2015-01-01", periods=60, freq="MS")
table = pd.concat([stations.assign(month=it, value=3 + lower @ random.normal(size=14)) for it in months])
table["value"] += (is_faulty := (table.index == 7) & table["month"].between(months[20], months[39]).to_numpy())


def wrong(shell, nodes):
    cluster.BINARY, found = nodes, []
    with node() as folder:
        for labels in months.strftime("%b %Y"), pd.date_range("2015-12-01", periods=60).strftime("%d/%m/%Y"):
            table.assign(month=np.repeat(labels, 14)).to_csv(path := folder / "data.csv", index=False)
            flags = [*cluster.as_flags(parameters), "--replicate=month", "--screen", "--json"]
            command = [shell, "validate", path, *flags]
            said = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
            flagged = np.isin(np.arange(len(table)) + 1, said["flagged"])
            found.append(0 if "their order" in str(said.get("warnings")) else int((flagged != is_faulty).sum()))
    return found


assert max(wrong(NOW, NOW) + wrong(EARLIER, EARLIER)) <= 2, "the control"
found = wrong(EARLIER, NOW)
verdict(max(found) > 2, f"by months and by days, {found} rows are flagged wrongly or missed")
