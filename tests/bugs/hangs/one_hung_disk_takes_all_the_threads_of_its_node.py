"""A disk that stops answering writes hangs every gang that has its node, once that has been asked to save about 70 small files.

Each save keeps one of the node's threads for slow work. When all are taken, no run is prepared there any more. A small file is
never written in parts, so no call that the node watches is under way, and it does not count itself as sick.
The disk is a loop device under `fsfreeze`, so this needs root.

This breaks "if any one node is lost, the evaluation still completes". A right program saves the evaluation.
"""

import contextlib
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor

from checker import network
from checker.lab import Lab, default_binary
from cluster import Cluster, wait_until
from samples import POINT, sites
from verdict import needs, verdict

needs("fsfreeze", "mkfs.ext4", "nft", root=True)

NODES, FILES, PATIENCE_SECONDS = 4, 200, 90


def unmount(lab):
    for disk in lab.disks:
        subprocess.run(["umount", "--quiet", disk.root])


wiring = network.isolate(NODES)
with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
    lab = Lab(default_binary(), folder, wiring)
    stack.callback(unmount, lab)
    stack.enter_context(lab)
    assert all(disk.is_mounted for disk in lab.disks), "this needs root and loop devices"
    api = Cluster(NODES, folder)
    api.token, api.urls = lab.token, lab.urls
    wait_until(lambda: len(lab.voters()) == 3, "three voters")
    voters = lab.voters()
    (victim,), node = set(lab.nodes) - set(voters), voters[0]

    subprocess.run(["fsfreeze", "--freeze", lab.disks[victim].root], check=True)
    stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", lab.disks[victim].root], check=True)
    with ThreadPoolExecutor(8) as pool:
        datasets = list(pool.map(lambda seed: api.upload(sites(20, seed=seed), node), range(FILES)))
    fit = api.new_fit(api.upload(sites(1000), node), node)
    seq = api.submit(fit, POINT, node, nodes=NODES, tile=100)
    with contextlib.suppress(TimeoutError):
        api.result(fit, seq, node, PATIENCE_SECONDS)
    evaluation = api.request("GET", f"/v1/fits/{fit}/evaluations/{seq}", node=node)

seen = {key: evaluation[key] for key in ("state", "progress", "waiting_for", "error") if key in evaluation}
verdict(evaluation["state"] != "saved", f"after {FILES} small uploads beside one hung disk, an evaluation is {seen}")
