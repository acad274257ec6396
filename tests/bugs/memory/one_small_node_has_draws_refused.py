"""Draws are refused as `too_large` on a cluster with two idle nodes of 2 GiB, because each retry's gang again has a small node.
The same request is saved once that node has left.

A right program runs it on a node that has room.
"""

import tempfile
import time

import numpy as np
import pandas as pd
from cluster import Cluster, members
from verdict import verdict

table = pd.DataFrame(np.random.default_rng(0).random((4000, 3)), columns=list("xyz")).eval("value = sin(9 * x)")
point = {"variance": 1, "range": 0.1, "smoothness": 2.5, "nugget": 0.01}
with tempfile.TemporaryDirectory() as folder, Cluster(3, folder, 1, ["--memory", "192MiB"]) as cluster:
    for large in 1, 2:
        cluster.nodes[large]["command"].append("--memory=2GiB")
        cluster.kill(large)
        cluster.restart(large)
    data, new = (cluster.upload(part.to_csv(index=False), 1) for part in (table[:300], table[300:]))
    fit, gangs, start = cluster.new_fit(data, 1), set(), time.monotonic()
    seq = cluster.submit(fit, point, 1, predict_at=new, draws=2, seed=1)
    while (ended := cluster.request("GET", f"/v1/fits/{fit}/evaluations/{seq}?wait=1", node=1))["state"] not in ("saved", "failed"):
        gangs.add(tuple(sorted(map(cluster.urls.index, ended.get("gang", [])))))
    peaks = {cluster.urls.index(url): member["peak_rss_bytes"] >> 20 for url, member in members(cluster, 1).items()}
verdict("error" in ended, f"{ended.get('error', 'saved')} after {time.monotonic() - start:.0f} s; gangs {gangs} (0 is small); peaks in MiB {peaks}")
