# A voter that was copied, and then led, kept deleted tables

**Found** by the independent testing of [the notes](late-notes.md), and again by CI after a first fix. Three voters are moved one at a time, each by a copy of its folder. In 5 of 20 runs on a busy machine, a table that was deleted afterwards was left in `datasets.superseded`, where it stays for 14 days. Nothing was lost.

**Cause.** A copied folder may be an old one, so its files were set aside unless a leader that is no copy vouched for the history. If the copy itself won the election, nobody did, and it could not vouch for those that moved later. Twelve of those runs noted who led. The two in which a moved voter led on its return were the two that failed.

**Fix.** [Half the voters vouch](../decisions/guarantors-for-copied-folders.md), whoever leads. A copy that they have vouched for is a guarantor from then on. The cost is stated there.

**Tests,** in `tests/bugs/security`: `voters_that_are_moved_one_at_a_time_keep_deleted_tables`, which failed only at times, and `nodes_that_are_copied_one_in_each_stop_keep_deleted_tables`, which moves six. The simulator's `copied_folders` does too.
