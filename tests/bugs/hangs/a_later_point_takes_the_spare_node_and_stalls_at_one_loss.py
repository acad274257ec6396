"""A fit that four nodes accept, since three could hold it, stands still after one node is lost.

Its first point is saved and keeps its predictors. One node is killed. The next point is priced with 12 bytes a site
more, which three nodes lack, so it stays queued beside three idle nodes; after ten minutes it would be `unavailable`.
The control is the same point in a new fit on the same three nodes, which is answered. Nothing outgrew a forecast. It
takes a dataset within 12 bytes a site of the limit.

Promises: B3 and P31 (with any one node lost, the evaluation still completes).

Cause: `pricing::submission` (crates/node/src/pricing.rs) marks a demand `is_raised` whenever a taught attempt needs
more than a plain one, which kept predictors always do (pricing.rs). `Roster::refusal`
(crates/record/src/admission/roster.rs) lets such work count on the spare.

A right program counts the predictors from the first point on, or does without them when the members that are there
cannot hold them.
"""

import tempfile

from _record_margin import largest_accepted, point
from _runtime_scenes import outcome_within
from cluster import Cluster, members, wait_until
from verdict import verdict

with tempfile.TemporaryDirectory() as folder, Cluster(4, folder, threads=2, flags=["--memory", "800MiB"]) as cluster:
    dataset, rows = largest_accepted(cluster, 40_000, 100_000)
    fit, fresh = cluster.new_fit(dataset), cluster.new_fit(dataset)
    first = cluster.evaluate(fit, point(0.1))
    assert first["state"] == "saved" and not first["report"]["retries"], first
    cluster.kill(3)
    wait_until(lambda: len(members(cluster)) == 3, "the eviction")
    control = cluster.evaluate(fresh, point(0.103))
    assert control["state"] == "saved", control
    seq = cluster.submit(fit, point(0.103))
    # It is judged only by whether it has got a gang, on nodes that have nothing else to do.
    second = outcome_within(cluster, fit, seq, 45)

verdict(
    second["state"] in ("queued", "failed"),
    f"on {rows} sites, 45 s after it was sent to three idle nodes, the fit's second point was {second['state']} "
    f"({second.get('waiting_for') or second.get('error')}); in a new fit it took {control['report']['seconds']} s",
)
