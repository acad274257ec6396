"""From 80,000 rows, a prediction at a dataset of stations is refused as if their effects were over 1,000, though they
are 510.

510 stations with an effect each have 157 rows, and two of them are predicted by `predict_at`, as in a fold of a
validation. That is `invalid_input`. With 156 rows each, which is the control, it is answered. So it is if the two are
listed in `predict`. It takes 501 to 1,000 stations.

Promises: P90 (a prediction includes its level's effect), P142 (only beyond 1,000 is a new site with a station's level
refused) and P77 (a refusal names bad input).

Cause: on the stored form, `prepare_within` (crates/node/src/preparing.rs:77) calls `unsuited_to` before it gives the
attempt its new sites. So `counted` (crates/likelihood/src/policy/size.rs:140) sees no `predict`, compares the levels
with `FEW_LEVELS` in place of `MAX_LEVELS`, and joins the effects to the noise. `Targets::of_marked`
(crates/problem/src/targets.rs) then refuses the sites.

A right program keeps the indicators for any request with new sites, and gives the means of dense algebra.
"""

import tempfile

import numpy as np
from cluster import Cluster
from verdict import verdict

STATIONS = 510
POINT = {"variance": 1.0, "range": 0.1, "smoothness": 0.5, "nugget": 0.5, "effect_variance": 0.3}
rng = np.random.default_rng(1)
sites, levels = rng.random((STATIONS, 2)), rng.normal(0, 1, STATIONS)
values = levels[:, None] + rng.normal(0, 0.7, (STATIONS, 157))


def upload(count, visits):
    rows = ((*sites[it], it, value) for it in range(count) for value in values[it, :visits])
    return cluster.upload("x,y,station,value\n" + "".join(",".join(map(str, row)) + "\n" for row in rows))


def wrong(visits):
    """What is wrong with the prediction at the first two stations, if anything."""
    got = cluster.evaluate(cluster.new_fit(upload(STATIONS, visits)), POINT, effects="station", predict_at=upload(2, 1))
    if "error" in got:
        return got["error"]["message"]
    file = cluster.request("GET", f"/v1/datasets/{got['prediction']['file']}/content")
    means = [float(line.split(",")[0]) for line in file.splitlines()[1:]]
    signal = np.exp(-np.linalg.norm(sites[:, None] - sites, axis=2) / 0.1) + 0.3 * np.eye(STATIONS)
    right = signal[:2] @ np.linalg.solve(signal + 0.5 / visits * np.eye(STATIONS), values[:, :visits].mean(1))
    return None if np.allclose(means, right, rtol=0, atol=1e-4) else f"the means are {means}, and not {right}"


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=3, flags=["--memory", "4GiB"]) as cluster:
    control, got = wrong(156), wrong(157)
assert control is None, control
verdict(got is not None, f"with 80,070 rows: {got or 'the right means'}; with 79,560, the right means")
