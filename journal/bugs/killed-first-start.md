# A killed first start spoilt a cluster of one

**How it showed.** Found by review of [the mark of a new folder](failed-first-start.md), in which we killed a first start at ten of its writes and syncs. After four of those, a cluster of one would not start again, and asked for a backup.

**Cause.** redb makes a new file in several steps. An unfinished one looks damaged, and a cluster of one must not replace a damaged ledger.

**Fix.** The file is made under another name, and is renamed once it can be read (`create_whole`, in `ledger/src/disk/store.rs`).

**Test.** `hangs/a_killed_first_start_spoils_a_cluster_of_one`.

Cost: such a kill leaves a `ledger.part.*` of a few blocks, which may be deleted.
