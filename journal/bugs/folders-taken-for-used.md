# A backup refused a fresh disk, and its own leavings

**How it showed.** Found by independent testing of the operator's tools. A mount point with `lost+found` was not empty. Nor was a folder in which a backup had lost its terminal, and left a hidden draft with everyone's data.

**Cause.** Any entry counted, and only a command's own exit removed its draft. `cholla up` likewise founded no cluster on nodes' folders that were fresh disks.

**Fix.** Both ask `folders::is_free`. A command keeps a file in its draft locked, and the next to begin a draft there removes those that nobody holds.
Catching SIGHUP would have undone `nohup`, and done nothing for SIGKILL. An earlier release's draft has no lock, and is left alone.

**Test.** `lost-data/a_backup_refuses_a_fresh_disk_and_its_own_leavings`, in `tests/bugs`.
