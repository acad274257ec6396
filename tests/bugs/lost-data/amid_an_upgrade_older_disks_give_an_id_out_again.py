"""The known exception to "no id comes twice", on the real program. It needs a build of 2bd36ceb, named by
CHOLLA_EARLIER_BIN or lying beside the program as `cholla-2bd36ceb`.

Two of three voters are upgraded, and all folders are copied. A table is uploaded. The copies are put back, as an
operator who gives an upgrade up would do, and another table gets the same id. A client that holds the first id
computes on the second table.

`Office::skip_ids` (crates/ledger/src/leader/history.rs:19) does nothing while a voter cannot read `SkipIds`.

It breaks P50 and N100, but for their stated exception. A right program gives another id, or takes no upload until it
can.
"""

import shutil
import signal

import _storage_nodes
from _operator_nodes import earlier
from _storage_nodes import Nodes
from cluster import BINARY
from samples import sites
from verdict import verdict

EARLIER = earlier()


def ids(upgraded):
    with Nodes(3, seeds=3) as nodes:
        _storage_nodes.BINARY, programs, usual = EARLIER, [EARLIER] * 3, nodes.command_of
        nodes.command_of = lambda node: [programs[node], *usual(node)[1:]]
        nodes.found()
        nodes.upload(sites(30))
        for node in range(upgraded):
            nodes.kill(node, sent=signal.SIGINT)
            programs[node] = BINARY
            nodes.restart(node)
        nodes.kill(0, 1, 2)
        copies = [shutil.copytree(nodes.data(node), nodes.directory / f"copy-{node}") for node in range(3)]
        nodes.restart(0, 1, 2)
        first = nodes.upload(sites(30, 8))
        nodes.kill(0, 1, 2)
        nodes.wipe(0, 1, 2)
        for node, copy in enumerate(copies):
            shutil.copytree(copy, nodes.data(node))
        nodes.restart(0, 1, 2)
        return first, nodes.upload(sites(30, 9))


assert len(set(ids(upgraded=3))) == 2, "the control, in which all are upgraded"
first, second = ids(upgraded=2)
verdict(first == second, f"two different tables got the ids {first} and {second}")
