"""Two of 14 sensors read 1,000 too high. A screening must flag them, though the fit takes them for a static field."""

import maps
from _drawn_network import drawn
from _numerics_common import one_node
from calibration import fitted
from regression import open_fit
from verdict import verdict

POINT = {"variance": 100, "range": 200, "smoothness": 0.5, "nugget": 9, "time_range": 3, "static_variance": 20}
POINT |= {"drift_variance": 5, "drift_range": 10, "effect_variance": 6}

rows = drawn(14, 120, POINT, 6)
rows.loc[:239, "value"] += 1000
with one_node() as cluster:
    estimates = fitted(cluster, rows, covariance="network", mean={})["parameters"]
    _, found = maps.run(cluster, open_fit(cluster, rows), estimates, covariance="network", mean={}, screen=4)

flagged = int((found["flagged"][:240] > 0).sum())
verdict(flagged < 240, f"{flagged} of 240 faulty rows are flagged at {estimates}")
