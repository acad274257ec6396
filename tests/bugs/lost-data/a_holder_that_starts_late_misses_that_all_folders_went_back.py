"""The folders of six nodes are replaced by older copies, whose ledger knows a table only as a loan. One holder starts
only after the others have been restarted once more. The leader has by then forgotten that it was a copy, and vouches
for that holder's folder. When the loan ends, the holder erases its copy, which is the last if the others' disks fail.

It breaks P94. A right program remembers on the voters' disks since when the history is beyond doubt. In the control
the others are not restarted."""

import shutil
import time

from _forgotten_table import copies_in, copies_left, make_known, make_lasting
from _storage_nodes import Nodes
from cluster import wait_until
from verdict import verdict

EVERYONE = range(6)


def files_of(nodes, node, folder):
    return list((nodes.data(node) / folder).glob("?" * 64))


def is_kept_by_a_late_holder(restarts):
    with Nodes(6, seeds=3) as nodes:
        nodes.found()
        nodes.restart(3, 4, 5)
        nodes.await_voters(5)
        path = make_known(nodes, "loan")
        wait_until(lambda: copies_in(nodes, "datasets") >= 3, "all copies")
        time.sleep(1.5)
        nodes.kill(*EVERYONE)
        copies = [shutil.copytree(nodes.data(node), nodes.directory / f"copy-{node}") for node in EVERYONE]
        nodes.restart(*EVERYONE)
        make_lasting(nodes, "loan", path)
        nodes.kill(*EVERYONE)
        nodes.wipe(*EVERYONE)
        for node, copy in enumerate(copies):
            shutil.copytree(copy, nodes.data(node))
        late = max(node for node in EVERYONE if files_of(nodes, node, "datasets"))
        others = [node for node in EVERYONE if node != late]
        nodes.restart(*others)
        for _ in range(restarts):
            time.sleep(2)
            nodes.kill(*others)
            nodes.restart(*others)
        nodes.restart(late)
        copies_left(nodes, path)
        return bool(files_of(nodes, late, "datasets.superseded"))


assert is_kept_by_a_late_holder(restarts=0), "the control"
is_kept = is_kept_by_a_late_holder(restarts=1)
verdict(not is_kept, f"the late holder has {'set aside' if is_kept else 'erased'} its copy of an acknowledged table")
