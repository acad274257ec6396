"""A map of new values at 200,000 clustered sites gives up its kept variances, and is made as a first map after all.

A right program reuses them, as it does at 50,000 such sites (docs/maps.md, "The next hour").
"""

import io
import tempfile

import pandas as pd
from cluster import Cluster, as_flags, cholla
from verdict import needs, verdict

POINT = {"variance": 1, "range": 0.1, "smoothness": 0.5, "nugget": 0.05}

needs(gibibytes=8)
drawn = cholla("simulate", *as_flags(POINT), "--seed=16785", "--layout=cities", "--sites=200000")
rows = pd.read_csv(io.StringIO(drawn.stdout))
grid = "x,y,value\n" + "".join(f"{x / 49},{y / 49},0\n" for x in range(50) for y in range(50))
with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, 3, ["--memory", "4GiB"]) as cluster:
    for sign in 1, -1:
        fit = cluster.new_fit(cluster.upload(rows.assign(value=sign * rows["value"]).to_csv(index=False)))
        report = cluster.evaluate(fit, POINT, predict_at=cluster.upload(grid), map_only=True, mean={})["report"]
is_reused = report.get("reused_variances", False)
verdict(not is_reused, f"whether the second map reused its variances: {is_reused}")
