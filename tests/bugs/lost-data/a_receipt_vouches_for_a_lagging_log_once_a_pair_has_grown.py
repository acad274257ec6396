"""A node is added to `cholla up --nodes 2`. It leads, and saves a result while node 0 is down. The two nodes with that
result come back empty. When most voters come back empty, the cluster must wait for `cholla recover` (P40, P48).

If `cholla up` was restarted after the growth, it has made a new receipt, which the added node does not keep. That
vouches for node 0's short log, and the cluster denies the result.
"""

import shutil
import tempfile
import time

from _storage_nodes import patiently
from cluster import Cluster, is_listening, wait_until
from samples import POINT, sites
from verdict import verdict


def kill(cluster, *nodes):
    for node in nodes:
        cluster.kill(node)
    wait_until(lambda: not any(is_listening(cluster, node) for node in nodes), "their deaths")


def make_leader(cluster, wanted):
    for turn in range(30):
        members = patiently(lambda: cluster.request("GET", "/v1/status?usage=false"), 30)["nodes"]
        leader = next(cluster.urls.index(it["url"]) for it in members if it["role"] == "leader")
        if leader in wanted:
            return
        stopped = range(3) if turn % 3 == 2 else [leader]
        kill(cluster, *stopped)
        time.sleep(1)
        for node in stopped:
            cluster.start(node)
        for node in range(3):
            cluster.await_ready(node)
    raise AssertionError("the node never led")


def answer(is_restarted):
    with tempfile.TemporaryDirectory() as folder, Cluster(2, folder, flags=["--memory=512MiB"]) as cluster:
        cluster.grow()
        wait_until(lambda: len(cluster.request("GET", "/v1/status")["voters"]) == 3, "three voters")
        fit = cluster.new_fit(cluster.upload(sites(50)))
        added = cluster.nodes[2]
        # The flag is hidden, so an operator's `cholla node` lacks it.
        at = added["command"].index("--receipt")
        del added["command"][at : at + 2]
        kill(cluster, 2)
        cluster.restart(2)
        if is_restarted:
            cluster.up.terminate()
            cluster.up.wait()
            cluster.__enter__()
            cluster.nodes.append(added)
            cluster.urls.append(added["url"])
            cluster.await_ready(2)
        make_leader(cluster, [1, 0])
        make_leader(cluster, [2])
        kill(cluster, 0)
        assert cluster.evaluate(fit, POINT, node=2)["state"] == "saved"
        kill(cluster, 1, 2)
        for node in 1, 2:
            shutil.rmtree(cluster.nodes[node]["data"])
        for node in range(3):
            cluster.start(node)
        return patiently(lambda: cluster.request("GET", f"/v1/fits/{fit}/evaluations/0"), 10)


assert answer(is_restarted=False).code == "unavailable", "the control"
seen = answer(is_restarted=True)
verdict(seen.code != "unavailable", f"asked for the saved result, the cluster says {seen}; right is that it waits")
