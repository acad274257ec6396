# The ledger trusted the ids of disks

**How it showed.** Found by independent testing of stored files and of the core under faults. After a start on read-only disks, up to 7 of 60 intact datasets stayed unreadable. A dead disk's copies still counted in the status. A cloned folder unseated the true one.

**Cause.** A node never said what it had. One that could not read its disk's id drew another, and later wrote it over the true one.

**Fix.** A drawn id is only a stand-in, and never replaces a stored one. A node declares any scarce file that it has and is not known to hold. It reads from its disk twice a second, and checks every copy when that fails. When a clone goes, the other member with that id has the disk again.

**Test.** `a_start_on_a_read_only_disk_loses_datasets_for_good`, `status_counts_the_copies_on_a_disk_that_it_knows_has_failed`, `a_dead_disk_of_a_node_without_a_vote_goes_unnoticed` and `a_copy_of_a_nodes_folder_unseats_it_as_a_holder`, in `tests/bugs`.
