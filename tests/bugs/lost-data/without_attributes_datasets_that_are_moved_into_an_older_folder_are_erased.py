"""A cluster of one goes back to an older folder, and gets today's `datasets/` by a copy that drops attributes.

Plain `cp -r`, `rsync -a` and `tar` drop the extended attributes. Nothing then showed that the ledger was old, and the
node erased the only copy of a table that this ledger knew as deleted, and that was uploaded again since. The same goes
for a table that it knows as something which is deleted later.

A right program sets the file aside. In the control the copy keeps its attributes.
"""

import itertools
import os
import shutil

from _forgotten_table import copies_left, make_known, make_lasting
from _storage_nodes import Nodes
from verdict import verdict


def copy_only_tables(source, target):
    if len(os.path.basename(source)) == 64:
        shutil.copyfile(source, target)


def is_set_aside(copy, known_as="deleted"):
    with Nodes(1, seeds=1) as nodes:
        nodes.found()
        path = make_known(nodes, known_as)
        nodes.kill(0)
        older, newer = nodes.directory / "older", nodes.directory / "newer"
        shutil.copytree(nodes.data(0), older, ignore=shutil.ignore_patterns("datasets"))
        nodes.restart(0)
        make_lasting(nodes, known_as, path)
        nodes.kill(0)
        nodes.data(0).rename(newer)
        older.rename(nodes.data(0))
        shutil.copytree(newer / "datasets", nodes.data(0) / "datasets", copy_function=copy)
        shutil.rmtree(newer)
        nodes.restart(0)
        return copies_left(nodes, path)


assert is_set_aside(shutil.copy2), "the control"
trials = itertools.product([shutil.copyfile, copy_only_tables], ["deleted", "loan", "last part", "another's"])
erased = [(copy.__name__, known_as) for copy, known_as in trials if not is_set_aside(copy, known_as)]
verdict(bool(erased), f"the only copy was erased in the trials {erased}; right is in none")
