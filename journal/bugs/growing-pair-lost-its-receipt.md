# A pair that had lost a folder could not grow

**How it showed.** Found by independent testing of the operator's tools. After `cholla up --nodes 3` on such a pair no cluster formed, and `--nodes 2` was refused from then on.

**Cause.** The command first removed the receipt, which alone vouched for the surviving folder.

**Fix.** It leaves that to the leader, which already removed the receipt before any change of voters.

**Test.** `hangs/cholla_up_that_grows_a_pair_with_a_lost_folder_never_starts_again`, in `tests/bugs`.
