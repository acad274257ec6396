"""After a screening, a sound row must have the variance that it has when the flagged rows are dropped."""

import maps
import numpy as np
from _numerics_common import one_node
from regression import BOTH, PARAMETERS, draw, open_fit
from verdict import verdict

table = draw(300)
table.loc[41, "value"] += 40
with one_node() as cluster:
    _, found = maps.run(cluster, open_fit(cluster, table), PARAMETERS, mean=BOTH, screen=4)

assert list(np.flatnonzero(found["flagged"])) == [41]
right = maps.Kriging(table.drop(41), PARAMETERS, BOTH).leave_one_out()[1]
least = float((found["variance"].drop(41) / right).min())
verdict(least < 0.999, f"a variance beside the fault is {least:.0%} of the right one")
