"""Three nodes hold a point's value with one to spare, and its gradient only all together. A finite difference then has
another log-likelihood if one node has been lost. At 5f7bdd7f it had the same.

It breaks P130 ("The loss of a node does not change its bits") and P14.

Cause: an attempt with a gradient that nobody asked for is now `is_raised`, and `Roster::refusal` lets a raised demand
have the spare node. So the exact gradient is used while all are there, and a row of differences while one is away.
`neighbours::foreseen` asks admission only about the plain demand.

A right program adds only a gradient that the cluster could hold without its largest member.
"""

import tempfile

from _record_margin import largest_accepted, point, table
from cluster import Cluster, members, wait_until
from verdict import verdict


def step():
    fit = cluster.new_fit(dataset)
    base, near = (cluster.evaluate(fit, point(range_)) for range_ in (0.1, 0.1 + 1e-7))
    assert near["report"]["smoothed_from"] == 0, near
    return base["loglik"], near["loglik"], near["report"]["attempts"]


with tempfile.TemporaryDirectory() as folder, Cluster(3, folder, threads=1, flags=["--memory", "256MiB"]) as cluster:
    dataset = cluster.upload(table(largest_accepted(cluster, 1_000, 5_900, gradient=True)[1] + 100))
    whole = step()
    assert step() == whole, "the control"
    cluster.kill(2)
    wait_until(lambda: len(members(cluster)) == 2, "the eviction")
    fewer = step()

assert whole[0] == fewer[0], "the base keeps its bits"
verdict(whole[1] != fewer[1], f"the step and its attempts were {whole[1:]}, and after one loss {fewer[1:]}")
