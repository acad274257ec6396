"""The leader goes through all fits before it takes a new one. So n fits take time in proportion to n squared, and on
a busy machine requests then time out with "no quorum". A right program opens a fit at about the same cost, however
many there are.
"""

import tempfile
from pathlib import Path

from _node_and_children import cpu_seconds
from cluster import Cluster
from test_access import use_keys
from verdict import verdict


def cost_of_fits(cluster, name):
    """The node's processor time for 10,000 fits of a new operator."""
    cluster.token = cluster.request("POST", "/v1/tokens", {"name": name, "operator": True})["token"]
    before = cpu_seconds(cluster)
    use_keys(cluster, 10_000)
    return round(cpu_seconds(cluster) - before, 2)


with tempfile.TemporaryDirectory() as folder, Cluster(1, Path(folder), threads=2) as cluster:
    costs = [cost_of_fits(cluster, f"operator-{nth}") for nth in range(10)]

verdict(min(costs[-3:]) > 3 * max(costs[:2]), f"each 10,000 fits took {costs} processor seconds")
