# A folder that existed already was taken to be private

**How it showed.** After `mkdir data; cholla restore BACKUP --data data`, any user could read the ledger and all datasets. And `cholla up --dir /tmp/cluster` used
the `secret` and `token` of whoever had made that folder first. Found by the audit of 04f2766.

**Cause.** A folder got its mode only if the command created it, and nobody asked whose it was.

**Fix.** `restore` closes the data folder before it writes. `up --dir` and `restore --dir` refuse a folder that is another user's, is shared like `/tmp`, or has an entry of
another user's (but root's). They take away others' right to write in it, and all their rights to `secret` and `token`.
These two, `restore --data` and `node --data` also refuse a path through a folder or link that another user has put where anyone may write (`node/folder.rs`), since that user could swap what is behind it.
Other folders on the way are trusted, as a project's or a group's must be: whoever may write there can still swap the cluster's folder while it starts.

**Tests.** `tests/bugs/security/restore_leaves_everyones_data_readable.py`, `tests/test_folders.py`.

Cost: two users can no longer take turns with one `--dir`.
