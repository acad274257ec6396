# A recovery from a deposed leader erased last copies

**How it showed.** Found by independent testing of recoveries. A leader's log ended in 150 writes that were never committed. After a recovery from it, the holders of eight later uploads erased them, and set none aside.

**Cause.** A copy's [date](recovery-erases-files.md) is an index of the log. The recovery had kept those indices, but with other entries, so the uploads passed for deleted files.

**Fix.** A voter writes down how much of its own log Raft knows to be committed, and a recovery vouches only for that much. What the node has merely heard to be committed would not do, since a deposed leader hears of its successor's commits.

**Test.** `lost-data/a_recovery_from_a_deposed_leader_erases_last_copies`.

Cost: one more value in each transaction. After a recovery from an earlier release's folder, deleted files that a node had not yet erased are set aside.
