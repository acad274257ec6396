"""A cluster of one, on a file system without extended attributes, gets an older copy of its ledger back, or has an
older folder copied over its own. The files of the datasets that it forgets must be set aside (operations.md).

They have no dates, so nothing shows that the ledger is old. It erases those that it knows as deleted, or as something
that is then deleted. In the control the ledger is not old, and nothing may outlast a deletion (P51).
"""

import contextlib
import subprocess

from _forgotten_table import copies_left, copies_left_by_an_older_ledger, make_known
from _small_disks import isolate
from _storage_nodes import Nodes
from verdict import verdict

isolate()


@contextlib.contextmanager
def alone_without_attributes():
    with Nodes(1, seeds=1) as nodes, contextlib.ExitStack() as stack:
        subprocess.run(["mount", "-t", "ramfs", "-o", "mode=700", "ramfs", nodes.directory], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", nodes.directory])
        yield nodes


def is_set_aside(known_as, put_back):
    with alone_without_attributes() as nodes:
        return copies_left_by_an_older_ledger(nodes, known_as, put_back)


with alone_without_attributes() as nodes:
    nodes.found()
    loan = make_known(nodes, "loan")
    nodes.kill(0)
    nodes.restart(0)
    assert not copies_left(nodes, loan), "the control"

trials = [(known_as, "ledger.redb") for known_as in ("deleted", "loan", "part", "another's")] + [("deleted", "*")]
erased = [trial for trial in trials if not is_set_aside(*trial)]
verdict(bool(erased), f"the only copy was erased in the trials {erased}; right is in none")
