# A leader with a slow disk denied all older results

**How it showed.** Found by the independent testing of storage. While the leader's syncs took 3 to 13 s and anyone submitted work, every result on a page got "no quorum", through any node.

**Cause.** The store's one thread read pages between its syncs, and a caller gives each try 2 s.

**Fix.** Pages are read on other threads, from redb's last commit (`ledger/src/disk/reading.rs`). A page that still waits to be written is read from the queue.

**Cost.** None was seen. A disk whose readings are slow too still delays these answers.

**Tests.** `hangs/a_leader_with_a_slow_disk_denies_all_older_results`, and `pages_are_read_while_the_writer_is_held_up` in `ledger/src/disk/store.rs`.
