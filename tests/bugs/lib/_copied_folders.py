"""Data folders that are copied: to move a node, or to put it back later."""

import contextlib
import os
import shutil
import signal
import time

from _forgotten_table import copies_in, make_known
from _storage_nodes import Nodes, patiently
from cluster import wait_until
from samples import sites

EIGHT = range(8)


def voters_of(nodes, asked=0):
    status = patiently(lambda: nodes.status(asked), 30)
    indices = {member["id"]: nodes.urls.index(member["url"]) for member in status["nodes"]}
    return sorted(indices[voter] if voter in indices else nodes.addresses.index(voter) for voter in status["voters"])


def files_of(nodes, node, folder="datasets"):
    return list((nodes.data(node) / folder).glob("?" * 64))


def grow_to_eight(nodes):
    nodes.restart(*EIGHT[3:])
    nodes.await_voters(5)
    time.sleep(2)


def post(nodes, path, table, node=0):
    return patiently(lambda: nodes.request("POST", path, table, node=node), 40)["id"]


def move(nodes, node):
    """Gives a stopped node a copy of its folder."""
    shutil.copytree(nodes.data(node).rename(nodes.directory / f"former-{node}"), nodes.data(node))


def make_as_format_23(folder):
    note = folder / "datasets/history.txt"
    (folder / "datasets.recoveries").write_text("\n".join(note.read_text().splitlines()[:3]))
    note.unlink()


def snapshot(nodes, running):
    """Copies the folders of these nodes, all at one moment."""
    for node in running:
        nodes.processes[node].send_signal(signal.SIGSTOP)
        os.waitpid(nodes.processes[node].pid, os.WUNTRACED)
    copies = {node: shutil.copytree(nodes.data(node), nodes.directory / f"copy-{node}") for node in running}
    for node in running:
        nodes.processes[node].send_signal(signal.SIGCONT)
    return copies


def left_after_deleting(nodes, paths, tables):
    """For nodes that all run. Returns how many copies of each table are set aside."""
    time.sleep(3)
    for path in paths:
        patiently(lambda path=path: nodes.request("DELETE", path), 30)
    wait_until(lambda: not any(files_of(nodes, node) for node in nodes.processes), "the sweep")
    return [copies_in(nodes, "datasets.superseded", table) for table in tables]


def left_after_moves(make_moves, count):
    """Founds three of so many nodes. Returns how many copies are left of tables that are deleted after the moves."""
    tables = [sites(30, seed) for seed in range(100, 108)]
    with Nodes(count, seeds=3) as nodes:
        nodes.found()
        paths = ["/v1/datasets/" + post(nodes, "/v1/datasets", table) for table in tables]
        time.sleep(2)
        make_moves(nodes)
        return sum(left_after_deleting(nodes, paths, tables))


def lost_by_a_rollback_of_six(start_voters):
    """Eight nodes have lent tables. Two voters are down while those are uploaded to last. The others then go back.

    `start_voters` is given the nodes, the two voters and the three others. Returns how many tables are lost."""
    tables = [sites(30, seed) for seed in range(200, 216)]
    with Nodes(8, seeds=3) as nodes:
        nodes.seed_addresses = nodes.addresses
        nodes.found()
        grow_to_eight(nodes)
        for table in tables:
            post(nodes, "/v1/datasets?loan=77", table)
        voters = voters_of(nodes)
        untouched, others = voters[:2], [node for node in EIGHT if node not in voters[:2]]
        nodes.kill(*untouched)
        copies = snapshot(nodes, others)
        for table in tables:
            post(nodes, "/v1/datasets", table, others[0])
        nodes.kill(*others)
        nodes.wipe(*others)
        for node, copy in copies.items():
            shutil.copytree(copy, nodes.data(node))
        start_voters(nodes, untouched, voters[2:])
        nodes.restart(*filter(nodes.has_exited, EIGHT))
        return left_after_deleting(nodes, ["/v1/loans/77"], tables).count(0)


@contextlib.contextmanager
def cluster_with_bare_voters(is_suited):
    """Yields eight nodes with one lent table, and the voters that lack it. Founds them anew until those are suited."""
    while True:
        with Nodes(8, seeds=3) as nodes:
            nodes.found()
            grow_to_eight(nodes)
            make_known(nodes, "loan")
            wait_until(lambda: copies_in(nodes, "datasets") >= 3, "all copies")
            bare = [node for node in voters_of(nodes) if not files_of(nodes, node)]
            if is_suited(bare):
                time.sleep(1.5)
                yield nodes, bare
                return
