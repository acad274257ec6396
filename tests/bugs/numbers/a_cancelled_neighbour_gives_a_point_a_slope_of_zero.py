"""A point says `smoothed_from`, and has its base's very log-likelihood, though the two differ in variance and nugget.
So its slope is zero, where the right one is hundreds. It takes a gradient that does not fit the memory, a quota of
`seconds` that allows differences only for the parameters that changed, and a base that changes after the submission.
Here the nearer neighbour is cancelled. The value stays within its bound.

It breaks P130 and api.md, Finite differences ("It does not matter in which order the points arrive, or whether some are
cancelled").

Cause: the row of differences is by the parameters that were `needed` at the submission. `Needs::lack_a_gradient_in`
(neighbours/mod.rs) asks only whether the attempt seeks any gradient, and `smoothing::change` leaves out each parameter
that the gradient lacks. `sequel` builds the row (Ending::Unheld) before the run looks at its neighbours again.

A right program takes the differences that the final base needs, or else answers without `smoothed_from`.
"""

import sys
import tempfile

from _record_margin import largest_accepted, point, table
from cluster import Cluster
from verdict import UNSUITED, verdict

BASE = point(0.1)
NEAR = BASE | {"variance": 1 + 7e-8, "nugget": 0.3 + 2.1e-8}
BETWEEN = NEAR | {"smoothness": 0.5 + 3e-8}


def ask(path, body):
    return cluster.request("POST", path, body, token=token)


def change(points, cancelled=None):
    """From the first point to the last, and the last one's report."""
    fit = ask("/v1/fits", {"dataset": dataset})["id"]
    seqs = [ask(f"/v1/fits/{fit}/evaluations", {"parameters": it})["seq"] for it in points]
    if cancelled:
        ask(f"/v1/fits/{fit}/evaluations/{cancelled}/cancel", {})
    first, last = cluster.result(fit, 0), cluster.result(fit, seqs[-1])
    return last["loglik"] - first["loglik"], last["report"]


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=1, flags=["--memory", "256MiB"]) as cluster:
    rows = largest_accepted(cluster, 1_000, 5_900)[1] - 100
    token = cluster.request("POST", "/v1/tokens", {"name": "ana"})["token"]
    dataset = ask("/v1/datasets", table(rows))["id"]
    right, _ = change([BASE, NEAR])
    for seconds in range(1, 10):
        cluster.request("POST", "/v1/quotas", {"name": "ana", "seconds": seconds})
        control, report = change([BASE, NEAR])
        if "smoothed_from" in report:
            break
    if not 1 < report["attempts"] < 12:
        print("needs a machine on which some quota allows a short row of differences, and not the whole")
        sys.exit(UNSUITED)
    assert abs(control / right - 1) < 0.01, "the control"
    found, report = change([BASE, BETWEEN, NEAR], cancelled=1)

verdict(
    "smoothed_from" in report and abs(found / right - 1) > 0.01,
    f"the change is {found}, with smoothed_from {report.get('smoothed_from')}; the right one is {right}",
)
