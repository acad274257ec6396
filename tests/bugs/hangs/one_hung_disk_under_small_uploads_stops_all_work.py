"""One node of three has a disk that stops answering writes. After many small uploads, its gangs wait for as long as that lasts.

The saving of a copy and the erasing of one are not watched, so the node never says that it is sick. Each save keeps one of the
threads for blocking work, and once all are taken the node prepares no run. It still sends heartbeats.

This breaks the brief's promise: "If any one node is lost, the evaluation still completes, possibly late."
A right program goes on without that node.
"""

import contextlib
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checker import network, workload
from checker.lab import Lab, default_binary
from cluster import Cluster, Refused, wait_until
from samples import POINT
from verdict import needs, verdict

needs("fsfreeze", "mkfs.ext4", "nft", root=True)

NODES, UPLOADS, PATIENCE_SECONDS = 3, 300, 90


def upload(seed):
    with contextlib.suppress(Refused, OSError):
        api.upload(workload.csv(30, seed), leader)


wiring = network.isolate(NODES)
with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
    lab = Lab(default_binary(), folder, wiring)
    stack.callback(lambda: [subprocess.run(["umount", "--quiet", disk.root]) for disk in lab.disks])
    stack.enter_context(lab)
    assert all(disk.is_mounted for disk in lab.disks), "this needs root and loop devices"
    api = Cluster(NODES, folder)
    api.token, api.urls = lab.token, lab.urls
    wait_until(lambda: len(lab.voters()) == 3, "three voters")
    leader, _, victim = lab.voters()
    fit = api.new_fit(api.upload(workload.csv(1000, 0), leader), leader)
    assert api.evaluate(fit, POINT, leader, nodes=NODES, tile=64)["state"] == "saved"

    with lab.disks[victim].frozen(), ThreadPoolExecutor(8) as pool:
        list(pool.map(upload, range(1, UPLOADS)))
        fit = api.new_fit(api.upload(workload.csv(1000, UPLOADS), leader), leader)
        seq = api.submit(fit, POINT, leader, nodes=NODES, tile=64)
        with contextlib.suppress(TimeoutError):
            api.result(fit, seq, leader, PATIENCE_SECONDS)
        evaluation = api.request("GET", f"/v1/fits/{fit}/evaluations/{seq}", node=leader)
        threads = len(list(Path(f"/proc/{lab.processes[victim].pid}/task").iterdir()))

seen = {key: evaluation[key] for key in ("state", "progress", "waiting_for", "error") if key in evaluation}
verdict(evaluation["state"] != "saved", f"with one hung disk {seen}, and its node has {threads} threads; right is saved")
