"""The note of the history can be ten minutes late.

The voters' ledgers are copied just before an upload's `finish`. The dataset is acknowledged, and the cluster runs on
for a while. Then all stop, and only their `ledger.redb` are put back. No node notices, so when the upload is
cancelled or lapses, every copy of the acknowledged dataset is erased, and none is set aside.

`finish` saves no file, so it wakes no holder's sweep, and `note_progress` does nothing among several nodes
(crates/node/src/datasets/sweep.rs). Its comment, "each holder notes an upload within a second", is untrue of every
upload in parts.

It breaks P94 and N105 (under an older ledger every file is set aside), but for the exception in N107. A right program
has the holders note a `finish`, as it has them note a deletion."""

import signal
import time

from _forgotten_table import copies_in, copies_left, make_known, make_lasting
from _storage_nodes import Nodes
from cluster import wait_until
from samples import sites
from verdict import verdict


def copies_set_aside(another_upload_follows):
    with Nodes(3, seeds=3) as nodes:
        nodes.found()
        path = make_known(nodes, "last part")
        wait_until(lambda: copies_in(nodes, "datasets") == 3, "all copies")
        time.sleep(3)
        for process in nodes.processes.values():
            process.send_signal(signal.SIGSTOP)
        older = {file: file.read_bytes() for file in nodes.directory.glob("node-*/ledger.redb")}
        for process in nodes.processes.values():
            process.send_signal(signal.SIGCONT)
        make_lasting(nodes, "last part", path)
        if another_upload_follows:
            nodes.upload(sites(30, 77))
        time.sleep(5)
        nodes.kill(0, 1, 2)
        for file, content in older.items():
            file.write_bytes(content)
        nodes.restart(0, 1, 2)
        return copies_left(nodes, path)


assert copies_set_aside(another_upload_follows=True) == 3, "the control kept no copies"
left = copies_set_aside(another_upload_follows=False)
verdict(
    not left,
    f"{left} copies are left of a dataset that was acknowledged 5 s before the stop; 3 are if any upload follows it",
)
