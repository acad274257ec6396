# A recovery erased files that had survived

**How it showed.** Found by an independent review of the losses that the documents call unavoidable. `cholla recover` must lose the entries that only the lost voters had. But the nodes then erased those datasets' files too.

The review found the argument about an abandoned cluster sound. So is the one about a quorum that goes back in time, as far as disks go. A client that sent the last position it had seen could turn that denial into an error; that is not built.

**Cause.** A node erases every file that the record does not name.

**Fix.** At its first sweep after a recovery, a node moves such files to `datasets.superseded/`.

**Test.** `a_recovery_erases_the_files_that_it_has_forgotten`, in `tests/bugs`.

## What that left

Independent testing of that fix broke it both ways. A table that was deleted in the kept log, and uploaded again in the lost part, was erased. And a deleted file that the record had forgotten was set aside.
By reading we found a third: an upload that had begun in the kept log, and was acknowledged in the lost part, is condemned by the recovery itself.

**Cause.** The record was asked, and it cannot know what happened after its end.

**Fix.** Each copy has a date: the log's position when it was last saved, which the holder asks the leader for (`node/src/datasets/dates.rs`). The first sweep after a recovery erases only copies whose dates that recovery kept.
The recovery notes the uploads that it cuts off, and those are set aside too.

| Where to keep the date | Verdict |
|---|---|
| In the request to save a copy | The earlier release refuses a field that it does not know, so uploads would fail amid an upgrade |
| In a file beside the copy | One more file to sync and to erase, and it needs room on a full disk |
| As the time of modification | It has no room for the history's name, and tools change it |
| **In an extended attribute** | Chosen. If it is lost or unsupported, the file is set aside, which is the safe side |

**Tests.** `a_recovery_still_erases_some_files_that_it_has_forgotten` and `a_recovery_keeps_a_dataset_that_was_deleted_before_it`; for the third, `a_recovery_notes_the_uploads_that_it_cuts_off` in `record`.

Cost: one read of the ledger for each copy of an upload, beside its transfer. The record of format 19 has one more field.
