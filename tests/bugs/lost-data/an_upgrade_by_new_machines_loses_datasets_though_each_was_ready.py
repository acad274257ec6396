"""Machines of 555d46dc were replaced one at a time by new ones with this release, each once the last was ready.
Datasets were lost.

That release's leader cannot be asked how many files are being copied, and a new node took its silence for "none". It
broke promise 4. A right program is unready on a new folder until every file is on two living disks, and the rollout
ends all the same. So it does if the first machines have no vote, and if each new one has another address, so that the
leader still counts the copies of the dead one.

The earlier release is a copy of this one that does not know the question, or else the program in $CHOLLA_EARLIER.
"""

import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import _storage_nodes
from _storage_nodes import Nodes
from builds import without_the_count_of_copies
from cluster import BINARY, wait_until
from samples import sites
from verdict import verdict

COUNT = int(os.environ.get("DATASETS", 200))


def copies(nodes):
    return Counter(path.name for path in nodes.directory.glob("node-*/datasets/" + "?" * 64))


def fewest_copies(earlier, count, at_new_addresses):
    """Of any dataset, whenever a new machine is ready."""
    _storage_nodes.BINARY = earlier
    with Nodes(2 * count, seeds=3) as nodes, ThreadPoolExecutor(4) as pool:
        nodes.seed_addresses = nodes.addresses
        nodes.found()
        nodes.restart(*range(3, count))
        nodes.await_voters(3)
        rows = sites(12_000, 1)
        list(pool.map(lambda nth: nodes.upload(rows + b"0.%d1,0.4,1\n" % nth), range(COUNT)))
        wait_until(lambda: nodes.status()["can_lose"]["nodes"], "a calm cluster")
        files, status, fewest = list(copies(nodes)), nodes.status(), []
        assert len(files) == COUNT
        _storage_nodes.BINARY = BINARY
        for old in sorted(range(count), key=lambda it: (nodes.ids()[it] == status["leader"], it < 3)):
            nodes.kill(old)
            nodes.wipe(old)
            new = old + count * at_new_addresses
            nodes.restart(new)
            found = copies(nodes)
            fewest.append(min(found[file] for file in files))
        assert len(nodes.request("GET", "/v1/datasets?limit=1000", node=new)["datasets"]) == COUNT
        return fewest


with Nodes(1, seeds=1) as first:
    first.found()
    program = os.environ.get("CHOLLA_EARLIER") or without_the_count_of_copies(BINARY, first.log(0), first.directory)
    in_place, elsewhere = fewest_copies(program, 3, False), fewest_copies(program, 4, True)
seen = f"the fewest copies were {in_place}, and at new addresses {elsewhere}; right is two or more"
verdict(min(in_place + elsewhere) < 2, seen)
