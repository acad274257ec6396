"""A node that does not vote writes nothing while it is idle. It must notice all the same that its disk has died, and
have its copies replaced.

The failure timeout is so long that no round of the scrub, and no eviction, comes within this case.
"""

import contextlib
import shutil
from collections import Counter

from _storage_nodes import Nodes
from cluster import wait_until
from samples import sites
from verdict import verdict

NODES, DATASETS = 4, 40


def files(node):
    return [path.name for path in (nodes.data(node) / "datasets").glob("?" * 64)]


def files_with_three_copies():
    return sum(count >= 3 for count in Counter(name for node in range(NODES) for name in files(node)).values())


with Nodes(NODES, seeds=3, flags=["--failure-timeout=40"]) as nodes:
    nodes.found()
    nodes.restart(3)
    for seed in range(DATASETS):
        nodes.upload(sites(20, seed))
    wait_until(lambda: files_with_three_copies() == DATASETS, "three copies")
    assert files(3) and nodes.ids()[3] not in nodes.status()["voters"]
    # With a file in the folder's place, every read and write in it fails.
    shutil.rmtree(nodes.data(3) / "datasets")
    (nodes.data(3) / "datasets").touch()
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: files_with_three_copies() == DATASETS, "new copies", 90)
    whole = files_with_three_copies()

verdict(whole < DATASETS, f"after a disk has died, {whole} of {DATASETS} files have three copies")
