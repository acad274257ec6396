"""A cluster of one loses its ledger, and last night's backup is restored into its folder, this time with three voters.
The only copy of a table that was acknowledged since is then erased, and not set aside, if the backup knows that table
as deleted, as a loan, as a part or as another owner's. For a deleted one that takes no request: the node erases it as
it starts. The same follows `cholla init --from` on a folder whose ledger is an older copy, and a restore of a larger
cluster that has kept only `datasets/`.

The folder has its note, in `datasets/history.txt`, and that names another cluster. But a node with a key reads only
`datasets.recoveries` (crates/node/src/datasets/history.rs). With no note, `is_missed_in` says that the history has not
changed, and the first sweep takes every old deletion for one that it has missed (sweep.rs).

It breaks P94 and N105: under another cluster's or an older ledger, every file is set aside. The exception in N107 does
not apply, since the note is newer than the ledger. A right program reads the note in both places, as a cluster of one
does, and sets aside files that a restore finds in its folder and does not need."""

from _forgotten_table import copies_left, make_known, make_lasting
from _storage_nodes import Nodes
from verdict import verdict


def copies_set_aside(known_as, voters):
    with Nodes(3, seeds=1) as nodes:
        nodes.found()
        path, backup = make_known(nodes, known_as), nodes.directory / "backup"
        assert nodes.command("backup", backup).returncode == 0
        make_lasting(nodes, known_as, path)
        nodes.kill(0)
        (nodes.data(0) / "ledger.redb").unlink()
        nodes.seeds = voters
        nodes.give(nodes.restore(backup, *range(voters)))
        nodes.restart(*range(voters))
        return copies_left(nodes, path)


KINDS = ["deleted", "loan", "last part", "another's"]
assert all(copies_set_aside(kind, voters=1) for kind in KINDS), (
    "the control, a restore as a cluster of one, kept no copy"
)
erased = [kind for kind in KINDS if not copies_set_aside(kind, voters=3)]
verdict(
    bool(erased),
    f"after a restore on three voters, the last copy is erased if the backup knows it as: {erased}",
)
