"""If `datasets/` has a disk of its own, a recovery that has lost nothing soon leaves the cluster refusing all new work.

Every file is then copied to `datasets.superseded/`, which is on the ledger's small disk, until only a few MiB are free
there (crates/node/src/datasets/aside.rs, disk.rs). The ledger's reserve cannot follow its next growth, and every
request is told that the voters' disks are full, and to delete datasets. The status shows none of these copies, since
their datasets are in use.

Deleting frees nothing. A file that did not fit stays `doubtful`, and is never erased (sweep.rs). It stays in
`datasets/`, where no status lists it, no quota counts it, and no 14 days run. If the operator removes the set-aside
files by hand, as the manual says, the next sweep fills the disk again.

It breaks P55 (work goes on after a recovery), P51 and N107 (a deleted file is erased, or is set aside and listed), and
refuses sound work. A right program sets files aside on their own disk, where a link takes no room."""

import contextlib
import os
import time
from functools import partial

from _storage2_disks import Ext4, isolate
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import point, sites
from verdict import verdict

TABLE, TABLES, MAPS = sites(60_000), 30, 40
LISTED = {"x": [step / 4000 for step in range(4000)], "y": [0.5] * 4000}


def files_in(nodes, folder):
    return list(nodes.directory.glob(f"node-*/{folder}/" + "?" * 64))


def scene(is_recovered):
    """Returns the first refusal, and how many deleted files are neither erased nor set aside."""
    with Nodes(3, seeds=3) as nodes, contextlib.ExitStack() as stack:
        for node in range(3):
            Ext4(stack, nodes.data(node), nodes.directory / f"ledger-{node}.image", 112)
        nodes.give(nodes.init(0, 1, 2))
        for node in range(3):
            Ext4(stack, nodes.data(node) / "datasets", nodes.directory / f"datasets-{node}.image", 400)
        stack.callback(lambda: nodes.kill(*nodes.processes))
        nodes.restart(0, 1, 2)
        datasets = [nodes.upload(TABLE + f"0.{number}1,0.5,0.1\n".encode()) for number in range(TABLES)]
        datasets.append(nodes.upload(sites(30)))
        fit = nodes.new_fit(datasets[-1])
        time.sleep(3)
        nodes.kill(0, 1, 2)
        if is_recovered:
            assert nodes.recover(0, 1, 2).returncode == 0
        nodes.restart(0, 1, 2)
        time.sleep(10)
        print("MiB free beside the ledger:", (disk := os.statvfs(nodes.data(0))).f_bavail * disk.f_frsize >> 20)
        answers = (patiently(partial(nodes.evaluate, fit, point(step), predict=LISTED), 15) for step in range(MAPS))
        refusal = next((answer for answer in answers if not isinstance(answer, dict)), None)
        for dataset in datasets:
            nodes.request("DELETE", f"/v1/datasets/{dataset}")
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not files_in(nodes, "datasets"), "the sweeps")
        return refusal, len(files_in(nodes, "datasets"))


isolate()
assert (control := scene(is_recovered=False)) == (None, 0), f"after a plain restart: {control}"
refusal, left = scene(is_recovered=True)
verdict(
    bool(refusal or left),
    f"after a recovery, new work gets {refusal or 'answers'}; {left} copies of deleted datasets stay",
)
