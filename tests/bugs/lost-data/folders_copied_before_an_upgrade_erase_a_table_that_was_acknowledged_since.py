"""The stopped nodes' folders are copied before an upgrade, and later put back and started with the new release. The
older ledger knows a table as a loan, and lacks the upload that made it last. When the loan ends, every copy is
erased.

An earlier release's note has no origin, so it counts as `Original` (datasets/history.rs), although the leader knows
that its ledger is a copy. It breaks P94, and the changelog ("started on copies of their folders, their files are set
aside"). A right program takes a note without an origin for a copy if the leader is one. In the control, the copy is
made after the upgrade."""

import shutil

from _copied_folders import make_as_format_23
from _forgotten_table import copies_in, copies_left, make_known, make_lasting
from _storage_nodes import Nodes
from cluster import wait_until
from verdict import verdict

EVERYONE = range(3)


def copies_after_a_rollback(has_earlier_notes):
    with Nodes(3, seeds=3) as nodes:
        nodes.found()
        path = make_known(nodes, "loan")
        wait_until(lambda: copies_in(nodes, "datasets") == 3, "all copies")
        nodes.kill(*EVERYONE)
        copies = [shutil.copytree(nodes.data(node), nodes.directory / f"copy-{node}") for node in EVERYONE]
        for copy in copies if has_earlier_notes else []:
            make_as_format_23(copy)
        nodes.restart(*EVERYONE)
        make_lasting(nodes, "loan", path)
        nodes.kill(*EVERYONE)
        nodes.wipe(*EVERYONE)
        for node, copy in enumerate(copies):
            shutil.copytree(copy, nodes.data(node))
        nodes.restart(*EVERYONE)
        return copies_left(nodes, path)


assert copies_after_a_rollback(has_earlier_notes=False), "the control"
left = copies_after_a_rollback(has_earlier_notes=True)
verdict(
    not left, f"{left} copies are left of an acknowledged table, after folders from before the upgrade were put back"
)
