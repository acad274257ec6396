# A cluster that had just grown said that all was saved twice

**How it showed.** One node with 60 datasets grew to three, and `cholla status` dropped its warning. The first disk was then lost, and most datasets with it. Found by a tester of operations.

**Cause.** `saved_twice` turned true when a second node joined. The log and the files are copied after that.

**Fix.** It is true once there are two voters and every dataset's file has sound copies on two members. Until then `cholla status` and the page say that not everything is saved twice yet.

At first every disk that had ever held the file counted. A tester of the fix found that these include the disks that `cholla recover` gives up.
A tester of operations found that a disk which came back old counted too, until its node had looked for the file. A copy that is being checked no longer counts.
A tester of that fix saw the warning after every upload, whose copies are checked too. So a check now discounts a copy only if one of the file's disks has come back since it was uploaded.

**Tests.** `a_cluster_that_has_grown_is_saved_twice_only_when_its_files_are`, `lost-data/saved_twice_is_false_after_an_upload.py`, `lost-data/saved_twice_counts_disks_that_were_given_up.py` and `lost-data/saved_twice_counts_an_old_disks_copies.py`.

Cost: the warning also shows while a node is away and its files have not been copied again, and while the copies are checked after a restart, and at times for a node that leaves. Format: one more flag for each file.
