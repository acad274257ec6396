"""A node without a vote that holds the last copies of uploads, which a recovery then forgets."""

import contextlib

from _storage_nodes import patiently
from cluster import wait_until
from samples import sites

TABLES = [sites(30, seed) for seed in range(2, 10)]
SCENES = 8


def worker_beside(nodes, voter):
    """The one node that has no vote."""
    wait_until(lambda: not nodes.status(voter)["can_lose"]["voters_are_moving"], "the voters to rest")
    (worker,) = [node for node, it in nodes.ids(voter).items() if it not in nodes.status(voter)["voters"]]
    return worker


def upload_tables(nodes, node):
    for table in TABLES:
        assert isinstance(patiently(lambda table=table: nodes.upload(table, node), 30), str)


def held(nodes, node, folder):
    """How many of the tables are in one of a node's folders."""
    found = 0
    for path in nodes.data(node).glob(f"{folder}/*"):
        with contextlib.suppress(FileNotFoundError):
            found += path.read_bytes() in TABLES
    return found


def with_a_holder(scene, **how):
    """The outcome of a scene, which gives none if the chance of its address has left the worker out of every team."""
    for _ in range(SCENES):
        if outcome := scene(**how):
            return outcome
    raise AssertionError(f"in {SCENES} clusters, the node without a vote never got a copy")
