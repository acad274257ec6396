"""On a slow node that is busy, a search for a start is charged for other analysts' processor time, and its fit fails as `over_quota`.

A right program starts the fit beside their work, as it does alone.
"""

import contextlib
import os
import tempfile
import time

from _runtime_scenes import analyst
from cluster import Cluster, Refused, wait_until
from samples import point, sites
from verdict import verdict

def used(pid):
    return sum(map(int, open(f"/proc/{pid}/stat").read().rsplit(")")[1].split()[11:13])) / 100

with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, threads=8, flags=["--memory", "3GiB"]) as cluster:
    pid, operator, ann = cluster.nodes[0]["pid"], cluster.token, analyst(cluster, "ann")
    def search(seed):
        cluster.token = ann
        dataset = cluster.upload(sites(20_000, seed))
        before, began = used(pid), time.monotonic()
        fit = cluster.new_fit(dataset, optimize={"mean": {}, "max_evaluations": 2})
        seen = wait_until(lambda: (it := cluster.request("GET", f"/v1/fits/{fit}")) and (it["evaluations"] or it.get("error")) and it, "its start", 200)
        found = seen.get("error", {}).get("message", "started") if not seen["evaluations"] else "started", round(used(pid) - before, 1), round(time.monotonic() - began, 1)
        cluster.token = operator
        with contextlib.suppress(Refused):
            cluster.request("POST", f"/v1/fits/{fit}/cancel", {})
        time.sleep(1)
        print(found, flush=True)
        return found
    quota = int(search(0)[1] / 1.3) + 1  # Twice the quota is then over 1.5 times what a search takes.
    cluster.request("POST", "/v1/quotas", {"name": "ann", "seconds": quota})
    # The node gets slow: all its threads share one core.
    core = {sorted(os.sched_getaffinity(0))[pid % len(os.sched_getaffinity(0))]}
    for task in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(task), core)
    alone = search(0)
    cluster.token = analyst(cluster, "bob")
    fit = cluster.new_fit(cluster.upload(sites(6000, 9)))
    for k in range(30):
        cluster.submit(fit, point(k), precision="double", method="cholesky")
    beside = search(0)
verdict(beside[0] != "started", f"with a quota of {quota} s, (outcome, node's processor s, clock s) alone: {alone}; beside bob's work: {beside}")
