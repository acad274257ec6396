"""Two of three folders are emptied, and put back from copies that format 23 wrote. The third node missed a later
upload, and leads. The two erase their copies of that table when its older loan ends, though they have just seen that
the history may have gone back.

It breaks P94. A right program sets the files aside, as it does with folders of its own format."""

import shutil
import time

from _copied_folders import left_after_deleting, make_as_format_23, post, snapshot
from _forgotten_table import TABLE, copies_in
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from verdict import verdict

with Nodes(3, seeds=3) as nodes:
    nodes.found()
    post(nodes, "/v1/datasets?loan=77", TABLE)
    wait_until(lambda: copies_in(nodes, "datasets") == 3, "all copies")
    wait_until(lambda: all((nodes.data(node) / "datasets/history.txt").exists() for node in range(3)), "the notes")
    time.sleep(2)
    copies = snapshot(nodes, [1, 2])
    # So node 0 has the longest log, and will lead.
    patiently(lambda: nodes.request("POST", "/v1/tokens", {"name": "ann"}, key="ann"), 40)
    time.sleep(0.5)
    nodes.kill(0)
    post(nodes, "/v1/datasets", TABLE, node=1)
    nodes.kill(1, 2)
    nodes.wipe(1, 2)
    for node, copy in copies.items():
        make_as_format_23(shutil.copytree(copy, nodes.data(node)))
    nodes.restart(0, 1, 2)
    (left,) = left_after_deleting(nodes, ["/v1/loans/77"], [TABLE])
verdict(left == 0, f"{left} copies of the acknowledged table are set aside")
