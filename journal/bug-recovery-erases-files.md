# A recovery erased files that had survived

**How it showed.** Found by an independent review of the losses that the documents call unavoidable. `cholla recover` must lose the entries that only the lost voters had. But the nodes then erased those datasets' files too.

The review found the argument about an abandoned cluster sound. So is the one about a quorum that goes back in time, as far as disks go. A client that sent the last position it had seen could turn that denial into an error; that is not built.

**Cause.** A node erases every file that the record does not name.

**Fix.** At its first sweep after a recovery, a node moves such files to `datasets.superseded/`. If it was away for long, they may include deleted ones that the record has forgotten.

**Test.** `a_recovery_erases_the_files_that_it_has_forgotten`, in `tests/bugs`.
