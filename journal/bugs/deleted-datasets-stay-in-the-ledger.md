# Deleted datasets filled every voter for good (open in part)

**How it showed.** After 34,000 uploads and deletions, which used no quota, a node of 128 MiB had 160, and again after every start. Found by the audit of 04f2766.

**The cause.** The record kept every deleted dataset and every condemned file, and each snapshot copied them.

**The fix.** Once there are a thousand, the leader has those forgotten that have lain for four failure timeouts (`state/forgetting.rs`, `leader/forgetting.rs`). Three things are kept safe:

- A dataset stays for as long as a fit, an evaluation or a backup names it. Ids are never given out again.
- A node erases only files that the record condemns. So if a member went while a file existed, or the leader changed, the file's hash is kept for that disk's return.
  An analyst cannot cause that, and it is 32 bytes.
- A file that comes again starts in an era no earlier than its last, so copies from before its deletion are still not recorded.

A limit on deletions was the alternative. But ordinary clients delete all the time, and would have reached it.

**Tests.** `tests/bugs/memory/deleted_datasets_fill_a_voters_memory_for_good.py`, and the two tests of forgetting in `ledger/src/state/tests.rs`.
`tests/bugs/security/an_old_folder_keeps_a_deleted_dataset_that_is_forgotten.py` shows the file that stays, below, and is expected to fail.

Cost: the format has a new command, `Forget`, and a new field, `history`; older folders open as they are. Deleting a forgotten dataset again is `not_found`.
A file stays on a disk whose node was a member throughout, if that node could not sweep during the whole wait, or if an older copy of its folder is put back.
