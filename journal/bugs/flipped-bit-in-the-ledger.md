# A flipped bit in the ledger's file changed or dropped a result

**How it showed.** A bit that flipped under a running voter turned a saved -154.9 into -144.9, with no error. And a bit that flipped in a killed node's file could drop its last entry in silence.
Found by the audit of 04f2766.

**Cause.** redb verifies pages only when it opens the file. A page that had left the cache was read back unchecked, and written out again under a fresh checksum. After a crash, redb takes a last
transaction that fails its checksums for a torn write, and falls back to the one before.

**Fix.** Every read of the file is compared with a hash of that block as it was verified or written (`seat/checked.rs`). A mismatch closes the file, and reopening sets it aside as damaged. That covers
redb's own pages too, which a checksum in each value would not, and needs no new format.

A sole voter follows each transaction with an empty one before it says that anything is saved. So the one to fall back to has everything, and damage to what they share is an explicit error. redb's
two-phase commit costs the same, but trusts the one bit that says which transaction is the last. Among several voters a dropped entry is an old disk, which the gate outvotes.

**Tests.** `lost-data/a_flipped_bit_in_the_ledger_is_served_as_a_result.py`, and the two in `seat/store.rs`.

Cost: 8 bytes of memory for each 4 KiB of the file. On a cluster of one, two syncs for each write in place of one.
