# An independent review of erasure, and of what follows a lack of memory

It covers [what a node erases](../decisions/erase-only-what-was-deleted.md), the [five beliefs](../bugs/what-outside-programs-do.md), the disks' pulse, and [shortages](../decisions/shortages.md).

## What broke

Each was seen on real nodes, and is mended. The tests are in `test_set_aside.py`, unless another is named.

| Trial | Outcome | Now |
|---|---|---|
| Older ledgers on three voters, which know a table as a loan, a part or another owner's | All three copies were erased, in each case | The note has a mark that no older record can pass |
| A cluster of one gets only the tables, in an older folder with no `datasets/` (`without_attributes_datasets_*`) | The only copy was erased, in the same three cases | Files without a note are set aside |
| A cluster of one is killed as it acknowledges a `finish`, and gets its ledger of a moment before | The only copy was erased. With a plain upload the race was not met in three trials | It writes the note first |
| All dates are 400 days old when the node starts | What was set aside went at once | Only the time counts in which the node runs |
| One node of three is upgraded, and has a file set aside (no test, since it needs format 21's program) | Both old nodes showed it as `silent` | The list waits for the upgrade's end |

A note that goes back with the ledger cannot be noticed. The manual states that limit.

## What held

- A real deletion erased every copy within half a second: after each step of an upgrade from 2bd36ceb, after kills and stops of one node or all, and on disks that were full to the last block, also across restarts.
- Eleven evaluations gave the same checksums, bounds, gradients and counts of attempts as 2bd36ceb. They were a chain on 30,000 sites, smooth fields, panels by both methods, effects, repeated rows and a screening. None needed a retry.
- `tight_nodes.py` ended four draws in seven minutes on crowded cores, and found no fault.
- The deploy files, redb's growth and the pulse were only read. Nothing was found.

## Shortages, read against 2bd36ceb

Two more corners behave otherwise than the three that are listed. Both end in an answer or a refusal, as before.

- A tuned attempt that outgrows thirty times the usual memory drops its tuning before it is refused.
- If a run by every entry outgrows its memory, and then the retry's preparation does, the far field is no longer tried in its place.

A shortage whose admitted attempt could not be read would have panicked. It now starts afresh. That has no test.

## The changed tests

| Test | Verdict |
|---|---|
| `a_recovery_erases_the_files_*`, the control of `after_a_recovery_one_owners_deletion_*`, `a_recovery_of_a_grown_or_restored_*`, `a_recovery_keeps_a_dataset_*` | As strict about lost data. They are weaker about erasure, by exactly the 14 days by which P51 is narrowed. The manual's "What is erased" lacked that exception, and now has it |
| `a_copied_folder_loses_a_second_owners_*`, removed | Right. It differed from its control only by an attribute that no longer exists, and the control remains as a case |
| The two tests of `retry.rs` on repairs and on asking for what the cluster has | Their courses are rows of `what_follows_each_shortage`, with exact factors |
| `what_outgrows_the_survivors_*` | As strict, and it now goes through the real decision. Its rows grow with the cluster, since the real decision stops at thirty times the usual memory |
| The pulse's two tests | The same assertions |
