# A backup refused a fresh disk, and its own leavings

**How it showed.** Found by independent testing of the operator's tools. A mount point with `lost+found` was not empty. Nor was a folder in which a backup had lost its terminal, and left a hidden draft with everyone's data.

**Cause.** Any entry counted, and only a command's own exit removed its draft. `cholla up` likewise founded no cluster on nodes' folders that were fresh disks.

**Fix.** Both ask `folders::is_free`. A command keeps a file in its draft locked, and the next to begin a draft there removes those that nobody holds.
Catching SIGHUP would have undone `nohup`, and done nothing for SIGKILL.

**The first fix had two gaps,** and CI fell into one. A draft without that file was left alone, so a command that was killed before it had made the file, or after it had removed it to finish, left its draft for good.
The file now lies beside the draft until the end, and a folder without one is abandoned. A command whose folder is taken before it can lock it begins another.

**Test.** `lost-data/a_backup_refuses_a_fresh_disk_and_its_own_leavings`, in `tests/bugs`, and two in `crates/cholla/src/cli/folders.rs`.
