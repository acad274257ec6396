"""A dataset in parts that is uploaded twenty times stays with its holders, as one file does."""

import time
from collections import Counter

from _storage_nodes import Nodes
from samples import sites
from verdict import verdict

NODES, UPLOADS = 12, 20
WHOLE, PARTS = sites(100), [sites(50, 1), sites(50, 2)]

with Nodes(NODES, seeds=3) as nodes:
    nodes.found()
    nodes.restart(*range(3, NODES))

    def in_parts():
        upload = "/v1/uploads/" + nodes.request("POST", "/v1/uploads", {"parts": len(PARTS)})["id"]
        for number, part in enumerate(PARTS, 1):
            nodes.request("POST", f"{upload}/parts/{number}", part)
        return nodes.request("POST", f"{upload}/finish", b"")["id"]

    def copies_after(upload, files):
        assert len({upload() for _ in range(UPLOADS)}) == 1
        time.sleep(10)
        on_disks = Counter(
            path.read_bytes() for node in range(NODES) for path in (nodes.data(node) / "datasets").glob("?" * 64)
        )
        return [on_disks[file] for file in files]

    [usual] = copies_after(lambda: nodes.upload(WHOLE), [WHOLE])
    assert 3 <= usual <= 4, usual
    copies = copies_after(in_parts, PARTS)

verdict(
    max(copies) > 4,
    f"after {UPLOADS} uploads, a dataset's two parts have {copies} copies on {NODES} nodes, and one file has {usual}",
)
