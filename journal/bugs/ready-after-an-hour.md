# After an hour, a full replacement was ready without a file's second copy

**How it showed.** Found by review of [the repairs among full disks](many-full-disks.md). A rollout that goes by readiness would then wipe the only copy.

**Cause.** Two demands conflict: no replacement by readiness may lose a file, and no full disk may keep a node unready for ever. If no disk can take a second copy, and the holder is wiped once a node is ready,
then either that node is never ready or the file is lost. A copy in memory would only move the limit.

**Fix.** The conflict is only with a rollout that wipes disks, and a node can see whether its own is new. A new folder is marked until it has caught up, and waits without limit. One that was kept is ready after the hour.
So a disk that fills keeps no node unready for ever, nor does a restart or an upgrade on it. A new disk that is too full from its start does, for as long as a file has one copy and no disk has room. That node still answers requests, and says what to do.

**Test.** `lost-data/after_an_hour_a_full_replacement_is_ready_without_a_second_copy`, which puts the steady clock ahead and demands both halves.
