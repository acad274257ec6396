"""On a node that holds a log-likelihood but not its gradient, the answers at very near points are not smoothed.

Each is within its bound, but differences over 1e-8 are then noise, on which scipy can report success short of the peak.
A right cluster gives the slope that a longer step shows.
"""

import tempfile

import numpy as np
from cluster import Cluster
from verdict import verdict

POINT = {"variance": 1.0, "range": 0.1, "smoothness": 0.5, "nugget": 0.05}
rng = np.random.default_rng(0)
sites = rng.random((6000, 2))
table = np.c_[sites, np.sin(9 * sites[:, 0]) + 0.3 * rng.standard_normal(len(sites))]
rows = [f"{x!r},{y!r},{value!r}\n" for x, y, value in table.tolist()]


def slope(name, step):
    ahead, behind = (cluster.evaluate(fit, POINT | {name: POINT[name] + it})["loglik"] for it in (step, -step))
    return (ahead - behind) / (2 * step)


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=2, flags=["--memory", "256MiB"]) as cluster:
    for n in range(2400, len(rows), 150):
        fit = cluster.new_fit(cluster.upload("x,y,value\n" + "".join(rows[:n])))
        if refused := cluster.evaluate(fit, POINT, gradient=True).get("error"):
            break
    assert refused["code"] == "too_large", refused
    worst = max(abs(slope(name, 1e-8) / slope(name, 1e-4) - 1) for name in ("variance", "range", "nugget"))
verdict(worst > 1e-4, f"at {n} sites, a slope over 1e-8 is off by {worst:.1e} of itself")
