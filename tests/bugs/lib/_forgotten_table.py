"""A table that a log knows in some way, and that becomes a lasting dataset only after the end of that log."""

import contextlib
import itertools
import os
import time

from _storage_nodes import Nodes
from cluster import wait_until
from samples import sites

TABLE = sites(30, 2)
SEEDS = itertools.count(5000)


def make_known(nodes, known_as):
    """Returns the path whose deletion erases the table, if it is still there. With `None` it stays unknown."""
    if known_as == "deleted":
        nodes.request("DELETE", f"/v1/datasets/{nodes.upload(TABLE)}")
    if known_as == "another's":
        token = nodes.request("POST", "/v1/tokens", {"name": "ann"})["token"]
        return "/v1/datasets/" + nodes.request("POST", "/v1/datasets", TABLE, token=token)["id"]
    if known_as == "loan":
        nodes.request("POST", "/v1/datasets?loan=77", TABLE)
        return "/v1/loans/77"
    if known_as in ("part", "last part"):
        path = "/v1/uploads/" + nodes.request("POST", "/v1/uploads", {"parts": 2})["id"]
        if known_as == "last part":
            nodes.request("POST", f"{path}/parts/2", sites(30, 3))
        nodes.request("POST", f"{path}/parts/1", TABLE)
        return path
    return None


def make_lasting(nodes, known_as, path):
    if known_as == "part":
        nodes.request("POST", f"{path}/parts/2", sites(30, 3))
    if known_as in ("part", "last part"):
        nodes.request("POST", f"{path}/finish")
    else:
        nodes.upload(TABLE)


def copies_in(nodes, folder, table=TABLE):
    found = 0
    for path in nodes.directory.glob(f"node-*/{folder}/" + "?" * 64):
        with contextlib.suppress(FileNotFoundError):
            found += path.read_bytes() == table
    return found


def copies_left(nodes, path):
    """For a cluster that has just started. Deletes what it knows the table as, and counts the copies set aside."""
    time.sleep(2)
    if path:
        nodes.request("DELETE", path)
    wait_until(lambda: not copies_in(nodes, "datasets"), "the sweep")
    return copies_in(nodes, "datasets.superseded")


def let_days_pass(nodes, days):
    """Ages all that is set aside, and returns once every node has since swept its folder."""

    def sweep():
        table = sites(5, next(SEEDS))
        dataset = nodes.upload(table)
        wait_until(lambda: copies_in(nodes, "datasets", table) == len(nodes.status()["nodes"]), "a copy on each node")
        nodes.request("DELETE", f"/v1/datasets/{dataset}")
        wait_until(lambda: not copies_in(nodes, "datasets*", table), "a new table to be erased at once")

    # A sweep has ended once the next has erased something.
    sweep(), sweep()
    for path in nodes.directory.glob("node-*/datasets.superseded/*"):
        os.utime(path, (path.stat().st_mtime - days * 24 * 3600,) * 2)
    sweep(), sweep()


def copies_after(nodes, days, table=TABLE):
    let_days_pass(nodes, days)
    return copies_in(nodes, "datasets*", table)


def copies_left_by_a_recovery(known_as, is_made_lasting=True, days_later=0):
    """Recovers three nodes from one that has missed the lasting dataset."""
    with Nodes(3, seeds=3) as nodes:
        nodes.found()
        path = make_known(nodes, known_as)
        wait_until(lambda: nodes.status()["can_lose"]["nodes"], "a calm cluster")
        time.sleep(2)
        nodes.kill(2)
        if is_made_lasting:
            make_lasting(nodes, known_as, path)
        nodes.kill(0, 1)
        nodes.wipe(0)
        # Node 1 stands for a holder that had no vote.
        (nodes.data(1) / "ledger.redb").write_bytes(b"")
        assert nodes.recover(2, 0).returncode == 0
        nodes.restart(2, 0, 1)
        left = copies_left(nodes, path)
        return copies_after(nodes, days_later) if days_later else left


def copies_left_by_an_older_ledger(nodes, known_as, put_back="ledger.redb"):
    """Founds a cluster of one, and puts back those of its files that match, as they were before the lasting dataset."""
    nodes.found()
    path = make_known(nodes, known_as)
    nodes.kill(0)
    old = {file: file.read_bytes() for file in nodes.data(0).glob(put_back) if file.is_file()}
    nodes.restart(0)
    make_lasting(nodes, known_as, path)
    nodes.kill(0)
    for file, content in old.items():
        file.write_bytes(content)
    nodes.restart(0)
    return copies_left(nodes, path)
