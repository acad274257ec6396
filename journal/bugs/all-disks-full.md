# Full disks stopped the cluster for good

**How it showed.** Found by independent testing of the operator's tools. Uploads within the quota filled three like disks, and nothing could then be read, backed up or deleted.

**Cause.** No room was kept for the ledger, and a backup was put together on the voter's disk.

**Fix.** Blocks are allocated beyond the end of the ledger's file, for its next doubling. While most voters cannot renew them, new work is refused. A backup falls back to memory. The cost is twice the room for each ledger.

The same testing broke the first fix in three ways. redb shortens its file when it closes, which freed the reserve; it no longer may on a full disk. Full voters lived on their reserves and kept their seats; they now give way to nodes with room. And the margin of up to 256 MiB refused small backups; it is now 8 MiB, and only for nodes.

**Test.** `uploads_within_the_quota_fill_every_disk_and_stop_the_cluster_for_good`, `another_program_fills_every_disk`, `a_restart_on_full_disks_gives_the_ledgers_reserve_away`, `full_voters_keep_their_seats_and_stop_all_new_work` and `a_disk_with_room_refuses_a_small_backup_restore_and_fit`, in `tests/bugs`.
