# `ports.json` was spoilt by a command that failed

**How it showed.** Two `cholla up` at once on a new folder could leave the loser's ports in the file, and the cluster never started again. A refused
`cholla restore --nodes 300` left a folder of three nodes that demanded 300. So did a `cholla up` with a mistyped flag for its nodes. Found by the audit of 04f2766.

**Cause.** Nothing kept two commands apart until the ports were chosen, and the file was written before the command was known to succeed.

**Fix.** A command locks the folder before it reads the file (`cli/local/claim.rs`). If it fails before any of the nodes that it added has a ledger's file,
it puts the file back and removes the folders that it made for them.

**Tests.** `tests/bugs/lost-data/cholla_up_twice_at_once_makes_a_cluster_that_never_restarts.py`, `a_refused_restore_locks_cholla_up_out_of_its_folder.py` there, and `tests/test_cluster_folder.py`.

Cost: none.
