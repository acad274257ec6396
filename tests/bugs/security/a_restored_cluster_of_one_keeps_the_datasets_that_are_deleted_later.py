"""A backup is restored as a cluster of one, which is also what `cholla restore BACKUP --dir DIR` makes by default. An
analyst then deletes a dataset from before the backup. Its file stays on the disk, for 14 days of running, and `cholla
status` tells the operator that the cluster "may have forgotten" it and to "upload again what you want". Nothing was
lost or rolled back: the restore has just written that file and that ledger together. A restore on three nodes erases it
at once.

It breaks P51 (deleting a dataset erases every copy). The manual excepts a cluster of one that "finds files without
their note", but here it is the restore that leaves the note out, and the steps of a restore do not say so.

Cause: `unpack` (crates/cholla/src/cli/backup.rs) writes `datasets/` without `history.txt`. At the first start
`is_missed_in` (crates/node/src/datasets/history.rs) is then true for any cluster of one, and sweep.rs sets every file
aside. The comment there spares a larger cluster for just this reason.

A right program leaves no copy within seconds. The control restores the same backup on three nodes."""

import contextlib
import time

from _forgotten_table import TABLE, copies_in
from _storage_nodes import Nodes
from cluster import wait_until
from verdict import verdict


def copies_after_deletion(backup, dataset, count):
    with Nodes(count, seeds=count) as nodes:
        nodes.give(nodes.restore(backup, *range(count)))
        nodes.restart(*range(count))
        wait_until(lambda: copies_in(nodes, "datasets") == count, "its copies")
        time.sleep(3)
        nodes.request("DELETE", f"/v1/datasets/{dataset}")
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not copies_in(nodes, "datasets"), "the erasure")
        return copies_in(nodes, "datasets*")


with Nodes(1, seeds=1) as original:
    original.found()
    dataset, backup = original.upload(TABLE), original.directory / "backup"
    assert original.command("backup", backup).returncode == 0
    assert not copies_after_deletion(backup, dataset, 3)
    left = copies_after_deletion(backup, dataset, 1)
verdict(bool(left), f"after its deletion, a restored cluster of one has {left} copies of the dataset; right is 0")
