# Sweeps set deleted tables aside, and filled the ledger's disk

**How it showed.** Found by the independent testing of storage, and the leader's load by review.

| Case | Cause | Fix |
|---|---|---|
| `security/a_table_that_is_sent_again_while_it_is_deleted_stays_for_14_days` | A sweep asked in two readings what is unwanted and what is deleted. An upload between them made a file seem unknown | One query, `Fates`, answers both, and says how far the history has come |
| `security/a_disk_that_is_read_only_for_a_moment_keeps_a_deleted_table` | A failed erasure counted as done, and the node forgot that it had seen the deletion | The file stays on the sweep's list, which is tried every 8 s at most. The note counts a deletion only once its erasure is synced, so a restart goes on with it |
| `hangs/a_recovery_fills_the_ledgers_disk_if_datasets_have_their_own` | Files were set aside beside `datasets/`, and so were copied to the other disk | `datasets.superseded` becomes a link to a folder within `datasets/`, where a second name takes no room. The status names the folder itself, and a link that is removed is made again |

A cluster of one that is killed between a deletion and its sweep now erases the file too, since its note can be relied on.

**The leader's load.** Each deletion had every member make two to four readings, and one more for each dataset whose variances it kept. Now the assignments carry four bytes of each of the last 16 files
and datasets that were condemned. A node that has none of them makes no reading. Any other makes one, about those files alone. A node that has missed more than 16, or has just joined, asks about all.

**Cost.** Up to 180 bytes in each member's assignments. A leader of an earlier release is asked in the old way, three times over for a file that seems unknown.

**Tests.** The cases, and the simulator's `tables_on_bad_disks`.
