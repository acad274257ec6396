"""If one step of a batch of finite differences is cancelled, the later steps are not smoothed, and their slopes are
noise.

A point is saved. Its four steps of 1e-8 are submitted together, and the first is cancelled before it ends. The other
three are saved without `smoothed_from`, though their base is there. Only that missing field shows it. The control
cancels the last step instead. A first step that fails as `unavailable`, and that a client sends again, would do the
same.

Promise: P130 (a point within 3e-4 of one of its fit's last 64 is smoothed; a cancellation is not among its exceptions).

Cause: the point whose gradient a step will use is fixed at submission (crates/node/src/neighbours/mod.rs), while that
point may still be queued. If it then ends without one, `smoothed` leaves the answer as it is (neighbours/smoothing.rs),
and no gradient is sought.

A right program has the first step that finds its source gone take the gradient itself.
"""

import tempfile

from _record_margin import point, table
from cluster import Cluster
from verdict import verdict

CENTRE, STEP = point(0.1), 1e-8


def slopes(cancelled):
    """By parameter, the slope and whether it was smoothed."""
    fit = cluster.new_fit(dataset)
    base = cluster.evaluate(fit, CENTRE)["loglik"]
    seqs = {name: cluster.submit(fit, CENTRE | {name: value + STEP}) for name, value in CENTRE.items()}
    cluster.request("POST", f"/v1/fits/{fit}/evaluations/{seqs[cancelled]}/cancel", {})
    assert cluster.result(fit, seqs.pop(cancelled))["error"]["code"] == "cancelled"
    answers = {name: cluster.result(fit, seq) for name, seq in seqs.items()}
    return {
        name: (round((it["loglik"] - base) / STEP), "smoothed_from" in it["report"]) for name, it in answers.items()
    }


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=2) as cluster:
    dataset = cluster.upload(table(30_000))
    control = slopes("nugget")
    assert all(is_smoothed for _, is_smoothed in control.values()), control
    seen = slopes("variance")

verdict(
    not all(is_smoothed for _, is_smoothed in seen.values()),
    f"with the first step cancelled, the slopes and whether they were smoothed were {seen}; "
    f"with the last cancelled, {control}",
)
