"""A quota of `seconds` just allows a point, and so not its gradient. The point 1e-8 beside it then takes its gradient
by differences: 15 attempts, each with the whole quota anew.

It breaks the manual's word that no evaluation may take more than the quota.

A right program takes differences only if the quota allows for all their attempts, and else answers the point as it was
asked for, with a warning.
"""

import tempfile

from _record_margin import largest_accepted, point
from cluster import Cluster
from verdict import verdict

with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=2, flags=["--memory", "2GiB"]) as cluster:
    token = cluster.request("POST", "/v1/tokens", {"name": "ana"})["token"]
    cluster.request("POST", "/v1/quotas", {"name": "ana", "seconds": 1})
    _, rows = largest_accepted(cluster, 6_000, 40_000, "over_quota", token, gradient=True)
    dataset, _ = largest_accepted(cluster, rows + 200, rows + 200, token=token)
    fit = cluster.request("POST", "/v1/fits", {"dataset": dataset}, token=token)["id"]

    def evaluate(range_, **options):
        request = {"parameters": point(range_), **options}
        return cluster.result(fit, cluster.request("POST", f"/v1/fits/{fit}/evaluations", request, token=token)["seq"])

    assert evaluate(0.2, gradient=True)["error"]["code"] == "over_quota"
    base, near = (evaluate(0.1 + step)["report"] for step in (0, 1e-8))
verdict(
    near["attempts"] > base["attempts"] or not near.keys() & {"smoothed_from", "warning"},
    f"on {rows + 200} sites, a point had {base['attempts']} attempt(s), and the one beside it {near['attempts']}",
)
