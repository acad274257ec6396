"""One node's disk hangs, and the fit that it drives never submits an evaluation.

The driver reads the dataset to find a starting point, and waits for its own copy without limit. A named pipe in the file's
place stands for the disk. Three fits are started, so that each node drives one.

It breaks promise 3: one bad node may only delay the work. A right program does without that disk, and ends every fit.
"""

import os
import time

from _storage_nodes import Nodes
from cluster import wait_until
from samples import sites
from verdict import verdict

FITS, PATIENCE = 3, 180

with Nodes(3, seeds=3) as nodes:
    nodes.found()
    content = sites(500, seed=2)
    dataset = nodes.upload(content)

    def copy():
        return [path for path in (nodes.data(2) / "datasets").glob("?" * 64) if path.read_bytes() == content]

    (path,) = wait_until(copy, "the third node's copy")
    time.sleep(1)
    os.mkfifo(path.with_name("pipe"))
    path.with_name("pipe").rename(path)

    fits, deadline = [nodes.new_fit(dataset, optimize={}) for _ in range(FITS)], time.monotonic() + PATIENCE
    while True:
        seen = [nodes.request("GET", f"/v1/fits/{fit}?wait=1") for fit in fits]
        if all(fit["state"] != "running" for fit in seen) or time.monotonic() > deadline:
            break

verdict(not all(fit.get("converged") for fit in seen), f"the fits are {[fit['state'] for fit in seen]}; all should converge")
