# The ledger took its voters beyond their memory

**How it showed.** 256 fits on a dataset of 1,024 parts took a node of 320 MiB to over 400, and on three nodes the leader fell. 3,300 ended fits of twelve analysts took a voter of 256 MiB to 328.
Found by independent testing of the service under stress, and of this journal's suspicions.

**Causes.** Each run and each drive carried a record of every part, and the leader sent them all again at every change, and in every status. And the record was bounded for each analyst, but not for all together.

**Fix.** A run or a drive lists at most eight parts. A member asks for a longer list when it prepares the run, or when the search has its turn. That begins once all members run this release.

Each voter measures the encoded record, and has it in memory about four times over. From an eighth of the smallest voter's memory for work, the leader refuses new fits and datasets as `unavailable` (`record/src/state/size.rs`).
The last quarter of that is only for analysts who have little, so those who fill the record are refused first. Deleted datasets that a fit still names count too. Open fits go on, since evaluations go to the disk.

We did not take the record out of the memory that runs are admitted to. A run that was admitted before the record grew would wait for ever. So on a voter with a full record,
an evaluation that needs nearly all of the node is stopped at the ceiling, and a snapshot that is built at that moment is not held back.

**Cost.** About five analysts can be at their own limits for optimized fits at once. A dataset of over eight parts takes one more question to the leader for each member of a run, and one for each part of a stored form.

**Tests.** In `tests/bugs/memory`: `fits_on_a_dataset_of_many_parts_swamp_the_cluster` and `ended_fits_of_a_dozen_analysts_take_a_voter_beyond_its_memory`.
