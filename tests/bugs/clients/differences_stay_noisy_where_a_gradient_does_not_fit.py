"""On a node that holds a log-likelihood but not its gradient, the answers at very near points are not smoothed.

Each is within its bound, but differences over 1e-8 are then noise, on which scipy can report success short of the peak.
A right cluster gives the slope that a longer step shows, also after a short move along a ridge.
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


def slope(fit, point, name, step):
    ahead, behind = (cluster.evaluate(fit, point | {name: point[name] + it})["loglik"] for it in (step, -step))
    return (ahead - behind) / (2 * step)


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=2, flags=["--memory", "256MiB"]) as cluster:
    for n in range(2400, len(rows), 150):
        fit = cluster.new_fit(dataset := cluster.upload("x,y,value\n" + "".join(rows[:n])))
        if refused := cluster.evaluate(fit, POINT, gradient=True).get("error"):
            break
    assert refused["code"] == "too_large", refused
    names, points = ("variance", "range", "nugget"), (POINT, POINT | {"variance": 1.0002, "range": 0.10002})
    short = [slope(fit, point, name, 1e-8) for point in points for name in names]
    # Each longer step has a fit of its own, so that none is smoothed.
    long = [
        slope(cluster.new_fit(dataset), point, name, 4e-4 * (point[name] + 0.01)) for point in points for name in names
    ]
    worst = max(abs(np.divide(short, long) - 1))
verdict(worst > 2e-5, f"at {n} sites, a slope over 1e-8 is off by {worst:.1e} of itself")
