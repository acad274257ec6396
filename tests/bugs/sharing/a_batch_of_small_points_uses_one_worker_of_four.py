"""A fit's share is counted in whole nodes, and a node of under 16 threads is full with one run of it. So on one machine
a batch of small points, as from a sampler with many chains, is computed one point at a time. The same points in
eight fits end about three times as soon. A right program runs a fit's small points side by side on idle workers.
"""

import tempfile
from pathlib import Path

from _crowd import analyst, point, sites
from cluster import Cluster, wait_until
from verdict import verdict

POINTS, THREADS = 200, 4

with tempfile.TemporaryDirectory() as folder, Cluster(1, Path(folder), THREADS, ["--memory", "4GiB"]) as cluster:
    ann = analyst(cluster, "ann")
    # Her long evaluation holds all the workers until the whole batch is queued, however slowly that arrives.
    long = ann.new_fit(ann.upload(sites(200_000, 2)))
    fit = ann.new_fit(ann.upload(sites(800, 1)))
    for step in range(8):
        ann.submit(long, point(50 * step))
    wait_until(lambda: ann.request("GET", "/v1/status")["running"], "the long evaluation to start")
    for step in range(POINTS):
        ann.submit(fit, point(step))
    ann.request("POST", f"/v1/fits/{long}/cancel")
    most = 0
    while ann.request("GET", f"/v1/fits/{fit}/evaluations/{POINTS - 1}")["state"] in ("queued", "running"):
        most = max(most, ann.request("GET", "/v1/status")["running"])
    assert ann.result(fit, POINTS - 1)["state"] == "saved"

verdict(most < THREADS, f"at most {most} of {POINTS} queued points ran at once, on {THREADS} workers")
