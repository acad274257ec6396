"""A finite difference is refused as `over_quota`, for the time of a gradient that nobody asked for.

Under a quota of `seconds`, a point on sites in a volume is answered. The point 1e-8 beside it gets a gradient from the
cluster, whose forecast is within the quota. That attempt takes over twice the quota and is stopped, and the point is
refused for good. So an optimizer ends at its first difference. The control is the very same near point in a new fit,
which is answered.

Promise: N84 (if the gradient for smoothing is refused "for memory, a quota or accuracy, the cluster takes differences",
and at last answers without `smoothed_from`).

Cause: `stop_if_dear` calls `refuse` directly (crates/node/src/duties.rs). Only `report` asks
`neighbours::after_failed_gradient` (duties.rs). Errors that `persevere` refuses (duties.rs) pass it by too.

A right program starts such a run again by differences, or as asked.
"""

import tempfile

import numpy as np
from cluster import Cluster
from verdict import verdict

rng = np.random.default_rng(1)


def table(rows):
    sites = rng.random((rows, 3))
    values = np.sin(7 * sites[:, 0]) * np.cos(5 * sites[:, 1]) + rng.normal(0, 0.5, rows)
    return (
        "x,y,z,value\n" + "".join(",".join(map(repr, row)) + "\n" for row in np.c_[sites, values].tolist())
    ).encode()


def ask(path, body):
    return cluster.request("POST", path, body, token=token)


def evaluate(fit, parameters, **options):
    request = {"parameters": parameters, "method": "multiscale", **options}
    return cluster.result(fit, ask(f"/v1/fits/{fit}/evaluations", request)["seq"])


def new_fit():
    return ask("/v1/fits", {"dataset": dataset})["id"]


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=1, flags=["--memory", "2GiB"]) as cluster:
    token = cluster.request("POST", "/v1/tokens", {"name": "ana"})["token"]
    cluster.request("POST", "/v1/quotas", {"name": "ana", "seconds": 1})
    # Machines differ in speed, so it seeks a size whose gradient is accepted and then stopped, unlike its value.
    for rows in range(2_500, 9_000, 200):
        dataset = ask("/v1/datasets", table(rows))["id"]
        centre = {"variance": 1.0, "range": 0.1, "smoothness": 0.6, "nugget": 1.0}
        near, fit = centre | {"range": 0.1 + 1e-8}, new_fit()
        stops = ("was stopped" in str(evaluate(new_fit(), near, gradient=True).get("error")) for _ in range(3))
        if all(stops) and all(evaluate(*it)["state"] == "saved" for it in [(new_fit(), near), (fit, centre)]):
            break
    else:
        raise AssertionError("no such size was found")
    answer = evaluate(fit, near)

verdict(
    answer["state"] != "saved",
    f"on {rows} sites, the near point was {answer['state']} {answer.get('error', '')}; in a new fit it was saved",
)
