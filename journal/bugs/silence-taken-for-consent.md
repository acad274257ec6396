# A new leader logged what a silent voter could not read

> Amid an upgrade from format 21, the last old voter could never follow the log again if it was the leader and restarted.

**Found** by the independent testing of operations. The rollout stood still. If that voter was only paused, all nodes said that they were ready, and the next loss stopped the cluster.

**Cause.** A new leader logged `SkipIds` if a majority could read it and nobody objected. But a leader is elected just when its predecessor is silent.

**Fix.** A silent voter consents only if the record has it as a member of this build, or if no leader has ever used the record. Once any leader has skipped, no earlier voter can follow anyway.
Each command and query now states its least format in one exhaustive match (`record/src/state/formats.rs`), which replaces a method for each format.

A node of a30d9597 could also rejoin after an upgrade to 5f7bdd7f, since both have format 23. Format 24 keeps it out. A release that changes the program must raise the format for that reason alone.

**Tests.** `hangs/a_leader_that_restarts_amid_an_upgrade_never_rejoins_and_stops_the_rollout` and `hangs/a_node_of_a30d9597_joins_after_the_upgrade_and_takes_the_work`. Both need the earlier programs.
