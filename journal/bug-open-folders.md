# A folder that existed already was taken to be private

**How it showed.** After `mkdir data; cholla restore BACKUP --data data`, any user could read the ledger and all datasets. And `cholla up --dir /tmp/cluster` used
the `secret` and `token` of whoever had made that folder first.

**Cause.** A folder got its mode only if the command created it, and nobody asked whose it was.

**Fix.** `restore` closes the data folder before it writes. `up --dir` and `restore --dir` refuse a folder that is another user's, is shared like `/tmp`, or has an entry of
another user's (but root's). They take away others' right to write in it, and all their rights to `secret` and `token`. The folders above it are not examined.

**Tests.** `tests/bugs/security/restore_leaves_everyones_data_readable.py`, `tests/test_folders.py`.

Cost: two users can no longer take turns with one `--dir`.
