"""Time in which a node does not run is charged to the `seconds` quota, so a pause refuses accepted work for good.

That breaks "one lost node delays an evaluation". A right program saves it, as it does without the pause.
"""

import tempfile
import time

from _runtime_scenes import analyst, look
from cluster import Cluster, wait_until
from samples import POINT, sites
from verdict import verdict

# A member is allowed twice its even part of the quota: 4 s. It is not counted as lost meanwhile.
NODES, QUOTA, PAUSE, TRIES = 4, 8, 4.5, 2

with tempfile.TemporaryDirectory() as folder, Cluster(NODES, folder, flags=["--", "--failure-timeout", "20"]) as cluster:
    cluster.request("POST", "/v1/quotas", {"seconds": QUOTA})
    cluster.token = analyst(cluster, "ann")
    dataset, errors = cluster.upload(sites(8000)), []
    for _ in range(TRIES):  # The pause must meet a task.
        fit = cluster.new_fit(dataset)
        cluster.submit(fit, POINT, nodes=NODES)
        wait_until(lambda: (seen := look(cluster, fit, 0)).get("progress") or seen["state"] in ("saved", "failed"), "its start")
        for signal, rest in (cluster.pause, PAUSE), (cluster.resume, 0):
            for node in range(NODES):
                signal(node)
            time.sleep(rest)
        errors += [ended["error"]] if (ended := cluster.result(fit, 0))["state"] != "saved" else []

verdict(bool(errors), f"after a pause of {PAUSE} s the errors are {errors}; there should be none")
