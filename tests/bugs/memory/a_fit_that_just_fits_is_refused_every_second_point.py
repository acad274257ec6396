"""On a node that just holds a dataset's first point, every second point of the fit is refused as `too_large`.

The first point is saved, and keeps its predictors. The next is priced with 12 bytes a site more for them, no longer
fits, and is refused for good, which ends a user's optimizer. A refusal teaches nothing, so the third is answered and
the fourth refused. The control is the refused point in a new fit on the same node, which is answered. It takes a node
within 12 bytes a site of the limit, and no fault.

Promises: P76 (what fits is admitted), P69 (only work that cannot fit is `too_large`) and N4. By
internals/fits-and-maps.md, what a fit learns changes "only an answer's cost and its last digits".

Cause: `pricing::demand` adds `bytes_of_predictors` (crates/node/src/pricing.rs) to a taught attempt only.
`pricing::submission` (pricing.rs) notes that the demand `is_raised`, but nothing falls back on the plain attempt if the
raised one is refused.

A right program counts the predictors from the first point on, or does without them when they do not fit.
"""

import tempfile

from _record_margin import largest_accepted, point
from cluster import Cluster
from verdict import verdict

RANGES = (0.1, 0.103, 0.106, 0.109)

with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=2, flags=["--memory", "600MiB"]) as cluster:
    dataset, rows = largest_accepted(cluster, 21_000, 80_000)
    control = cluster.evaluate(cluster.new_fit(dataset), point(RANGES[1]))
    assert control["state"] == "saved", control
    fit = cluster.new_fit(dataset)
    path = [cluster.evaluate(fit, point(it)) for it in RANGES]

ends = [it.get("error", {}).get("code", "saved") for it in path]
verdict(ends != ["saved"] * 4, f"four near points on {rows} sites ended as {ends}; the second in a new fit was saved")
