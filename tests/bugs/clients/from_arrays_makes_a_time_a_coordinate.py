"""`from_arrays` makes every column of `sites` a coordinate, even the one that `time=` or `noise=` names, and refuses `crs` in degrees."""

import cholla
import numpy as np
from _maps_common import PARAMETERS, Findings, node, survey, unless_refused
from verdict import verdict

table, findings, rng = survey(120), Findings(is_sound=True), np.random.default_rng(1)
table = table.assign(x=table.x / 1e3, y=table.y / 1e3, z=rng.integers(1, 9, 120) * 1.0)
near = PARAMETERS | {"range": 15}
with node():
    for what, options, point in [
        ("control, z is a height", {}, near),
        ("a. time='z'", {"covariance": "spacetime", "time": "z"}, near | {"time_range": 5}),
        ("a. noise='z'", {"noise": "z"}, near),
    ]:
        found = cholla.Model.from_arrays(table[["x", "y", "z"]].to_numpy(), table.value, **options).loglik(point)
        findings.loglik(what, found, cholla.Model(table, **options).loglik(point))
    degrees = [9, 50] + rng.random((120, 2))
    right = cholla.Model.from_arrays(degrees, table.value, geographic=True).loglik(near)
    findings.loglik("b. crs", unless_refused(lambda: cholla.Model.from_arrays(degrees, table.value, crs="EPSG:4326").loglik(near)), right)
verdict(findings.is_bug, findings.seen)
