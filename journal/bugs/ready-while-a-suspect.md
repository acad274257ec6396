# A node that had moved was ready before it could vouch for the next

**Found** by the independent testing of the operator's tools. One of three nodes was copied to a new address, and a second to a new disk once the first was ready. Both set all their files aside, so tables that were deleted later stayed for 14 days. Nothing was lost.

**Cause.** The first [asked the voters](../decisions/guarantors-for-copied-folders.md) that it knew at its start, and waited all 15 s for its own former address. Meanwhile it got a vote, was ready, and still called itself a suspect. The second counted two suspects among three.

**Fix.** The inquiry begins again whenever the voters change, and a suspect is not ready until its first sweep has ended.

**Cost.** Beside a silent voter, a node that starts on a copy is ready up to 15 s later.

**Test.** `security/a_node_that_has_moved_is_ready_while_a_suspect_and_deleted_tables_stay`.
