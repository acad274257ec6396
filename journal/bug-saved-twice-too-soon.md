# A cluster that had just grown said that all was saved twice

**How it showed.** One node with 60 datasets grew to three, and `cholla status` dropped its warning. The first disk was then lost, and most datasets with it. Found by a tester of operations.

**Cause.** `saved_twice` turned true when a second node joined. The log and the files are copied after that.

**Fix.** It is true once there are two voters and every dataset's file has reached a second disk. Until then `cholla status` and the page say that not everything is saved twice yet.

**Test.** `a_cluster_that_has_grown_is_saved_twice_only_when_its_files_are`.

Cost: none.
