# One failed sync destroyed the ledger at the next reboot

**How it showed.** Found by the independent testing of storage. A thin pool was full for a moment, one sync failed, and the node went on. After an orderly reboot, however much later,
its ledger failed its checksums. A cluster of one lost every result. Three voters on one pool lost two or three ledgers.

**Cause.** Linux reports a failed write to one sync, marks the pages clean, and keeps them in its cache. The node opened the file again through that cache, so the failed
transaction passed its checksums, and redb built on pages that never reached the disk.

**Fix.** Every opening of the ledger's file first syncs it, so that no page is dirty, and then drops it from the cache (`ledger/src/disk/cache.rs`). redb then finds the failed transaction torn,
and falls back to the one before. It is done at every opening, since the failure may have been another process's.

*Wrong guess:* that dropping the cache is enough. On ext4, blocks whose first write had failed then gave `EIO` to every reading, so the ledger never opened again.
So the file is read before and after it is dropped, and a block that the disk cannot return is written again from the cache. Where the two merely differ, the disk wins, since a bit may have flipped in memory.

The same mistake was in two more places. Both were found by reading.

- A receipt that already had the right bytes was only synced. It is now written again.
- A dataset's draft that had a name could be linked and synced a second time. It is now linked once, and copied after that. Confirming a copy already read it from the disk.

| Option | Verdict |
|---|---|
| Write the whole file anew after a failure | A node that is killed first does not know of the failure. And the disk is often full just then |
| Exit on a failed sync, as PostgreSQL does | The cache outlives the process. PostgreSQL replays its log over those pages, and redb has none |
| `O_DIRECT` | Not every file system has it, and every reading of a page would go to the disk |

**Cost.** One more sync at each opening, and the ledger is read from the disk even if it was cached, and twice if it was not.
Linux keeps a page that another program has mapped into memory, so the fix does not hold against one that maps `ledger.redb` at just that time.

**Tests.** `lost-data/one_failed_sync_makes_the_ledger_unreadable_at_the_next_reboot`, the simulator's `failed_syncs`, and `a_draft_is_not_linked_again_after_a_save_has_failed` in `node/src/datasets/content.rs`.
