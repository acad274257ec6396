# The backup for going back was converted

**How it showed.** The new command line backed up a cluster of the previous release, which then refused to restore that backup. Found by a tester of operations.

**Cause.** A backup is read back before it is kept, and opening a ledger's file converts it.

**Fix.** A copy is read back. The backup is the very bytes that the cluster sent.

**Test.** `reading_a_backup_back_leaves_it_in_the_format_of_the_release_that_wrote_it`.

Cost: a backup and a restore need room for a second copy of the ledger's file, for a moment.
