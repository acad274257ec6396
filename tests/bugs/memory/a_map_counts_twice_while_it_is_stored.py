"""While a map's file is written, it counts twice against `storage`, so its owner's other requests are refused for good.

docs/api.md says that until it ends, the evaluation counts as one dataset of 25 bytes for each number. Here that leaves a third
of the quota free. A right program accepts a plain evaluation at any time, as it does before and after.
"""

import random
import tempfile
import time

from _runtime_scenes import analyst, look
from cluster import Cluster, Refused
from samples import POINT, sites
from verdict import verdict

SITES, DRAWS, draw = 500, 2000, random.Random(1)
COUNTED = 25 * SITES * (DRAWS + 2)

with tempfile.TemporaryDirectory() as folder, Cluster(3, folder, flags=["--memory", "1GiB"]) as cluster:
    cluster.request("POST", "/v1/quotas", {"storage": COUNTED * 3 // 2})
    cluster.token = analyst(cluster, "ann")
    dataset, refusals = cluster.upload(sites(100)), []
    mapping, other = cluster.new_fit(dataset), cluster.new_fit(dataset)
    cluster.submit(mapping, POINT, predict={axis: [draw.random() for _ in range(SITES)] for axis in "xy"}, draws=DRAWS)
    while (state := look(cluster, mapping, 0)["state"]) in ("queued", "running"):
        try:
            cluster.submit(other, POINT)
        except Refused as refused:
            refusals.append(refused)
        time.sleep(0.02)
    assert state == "saved" and cluster.evaluate(other, POINT)["state"] == "saved"

verdict(bool(refusals), f"with a map of {COUNTED / 2**20:.1f} MiB, {len(refusals)} submissions were refused: {refusals[-1:]}")
