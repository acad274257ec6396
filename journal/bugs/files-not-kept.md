# Nodes left with the only copies of acknowledged files

**How it showed.** Found by independent testing of stored files. Three nodes left with status 0, and 15 of 15 acknowledged parts of an open upload were lost. The status overlooked such parts too, and a map was saved with a file that had been erased. From reading: a running backup could lose a deleted dataset likewise.

**Cause.** Each rule had its own idea of which files matter, and most looked only at datasets.

**Fix.** `record/src/state/kept.rs` says which files must be kept, for leaving, readiness and the status. A result's file cannot be deleted before the result shows. The rules change how a log is replayed, so they begin at the command `KeepEveryFile`, which the leader logs once all members run its build. At first it waited for its next round, and a new cluster had the old rules for a quarter of a second.

**Test.** `leave_takes_the_only_copies_of_acknowledged_parts`, `leave_takes_the_files_of_a_running_backup`, `status_leaves_acknowledged_parts_out_of_what_can_be_lost` and `a_map_is_saved_with_a_file_that_is_gone`, in `tests/bugs`.

**Left.** A node of format 17 that is down when `KeepEveryFile` is logged cannot vote until it is upgraded, as after any new command. Three more suspicions from reading have [their verdicts](suspicions-about-files.md).
