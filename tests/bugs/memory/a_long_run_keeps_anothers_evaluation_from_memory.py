"""One analyst's evaluation that fills the only node keeps another's waiting until it ends, however long that takes.

Only a quota of seconds bounds that, and there is none by default. In a right program the short one ends first, and the long one is still saved.
"""

import tempfile

from _runtime_scenes import analyst, largest_that_starts, look
from cluster import Cluster
from samples import POINT, sites
from verdict import verdict

LONG = {"parameters": POINT | {"smoothness": 0.7}, "product": "every_entry"}

with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", "1536MiB"]) as cluster:
    bob, short = analyst(cluster, "bob"), cluster.new_fit(cluster.upload(sites(12_000, seed=1)))
    long, _ = largest_that_starts(cluster, range(140_000, 40_000, -5_000), LONG, width=1, token=bob)
    assert (ended := cluster.evaluate(short, POINT))["state"] == "saved", ended
    state = look(cluster, long, 0, token=bob)["state"]
    end = cluster.result(long, 0, seconds=1800)["state"]
verdict(state not in ("queued", "running") or end != "saved", f"when the short one ended, the long one was {state}, and then {end}")
