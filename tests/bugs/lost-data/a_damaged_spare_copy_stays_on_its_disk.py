"""A node has a copy of a dataset that the ledger does not count, as after computing on it. That copy is damaged, and
stays on the disk for good, since the scrub reads only counted ones.

It breaks P49. A right program removes it, and leaves a sound spare copy alone."""

import contextlib
import itertools

from _storage_nodes import Nodes
from cluster import wait_until
from samples import sites
from verdict import verdict

with Nodes(4, seeds=3, flags=["--failure-timeout=2"]) as nodes:
    nodes.found()
    nodes.restart(3)
    spares, seeds = [], itertools.count()
    while len(spares) < 2:
        nodes.upload(table := sites(30, next(seeds)))

        def copies(table=table):
            return [path for path in nodes.directory.glob("node-*/datasets/" + "?" * 64) if path.read_bytes() == table]

        wait_until(lambda: len(copies()) >= 3, "three copies")
        places = {nodes.data(node) / "datasets" / copies()[0].name for node in range(4)}
        # A slow holder has had a fourth asked, whose copy counts too.
        spares += [(path, table) for path in places - set(copies())]
    for nth, (path, table) in enumerate(spares):
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(table if nth else table.replace(b"1", b"2", 1))
    (damaged, _), *sound = spares
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not damaged.exists(), "its removal")
    assert all(path.read_bytes() == table for path, table in sound), "the control"
    stays = damaged.exists() and damaged.read_bytes() != spares[0][1]
verdict(stays, f"the damaged spare copy {'stays' if stays else 'is gone'}")
