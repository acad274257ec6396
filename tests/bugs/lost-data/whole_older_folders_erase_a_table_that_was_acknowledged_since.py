"""All the data folders are put back from a copy, each with its note of the history. The older ledger knows a table as a
loan, and lacks the upload that made it last. When the loan ends, every copy of that table is erased.

It breaks P94. A right program sees that the folders are copies, and sets their files aside. The control moves one node
of three by copying its folder. The others vouch for the history, so a deleted table must then leave nothing."""

import shutil

from _forgotten_table import copies_in, copies_left, make_known, make_lasting
from _storage_nodes import Nodes
from cluster import wait_until
from verdict import verdict


def copy_of(nodes, node):
    return shutil.copytree(nodes.data(node), nodes.directory / f"copy-{node}")


def found_with_a_loan(nodes):
    nodes.found()
    path = make_known(nodes, "loan")
    wait_until(lambda: copies_in(nodes, "datasets") == nodes.seeds, "all copies")
    return path


def copies_after_a_move():
    with Nodes(3, seeds=3) as nodes:
        path = found_with_a_loan(nodes)
        nodes.kill(2)
        nodes.await_ready(0)
        copy = copy_of(nodes, 2)
        nodes.wipe(2)
        copy.rename(nodes.data(2))
        nodes.restart(2)
        return copies_left(nodes, path)


def copies_after_a_rollback(count, is_copied_over):
    with Nodes(count, seeds=count) as nodes:
        path, everyone = found_with_a_loan(nodes), range(count)
        nodes.kill(*everyone)
        copies = [copy_of(nodes, node) for node in everyone]
        nodes.restart(*everyone)
        make_lasting(nodes, "loan", path)
        nodes.kill(*everyone)
        if not is_copied_over:
            nodes.wipe(*everyone)
        for node, copy in enumerate(copies):
            shutil.copytree(copy, nodes.data(node), dirs_exist_ok=True)
        nodes.restart(*everyone)
        return copies_left(nodes, path)


assert not copies_after_a_move(), "the control"
left = {(count, over): copies_after_a_rollback(count, over) for count in (1, 3) for over in (False, True)}
verdict(not all(left.values()), f"the copies that are left, by nodes and by whether folders were copied over: {left}")
