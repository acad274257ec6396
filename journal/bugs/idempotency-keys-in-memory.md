# Idempotency keys took a small voter beyond its memory

**How it showed.** Twelve analysts who had sent 196,000 keyed requests, and as many without a key, took a node of 128 MiB to 180. Found by the audit of 04f2766.

**The cause.** Each analyst's last 100,000 keys are promised to be remembered, and the record is in memory. A key took 48 bytes there, and about 400 in all while a snapshot was
encoded and written. Nothing reserved that.

**The fix** (`ledger/src/state/keys.rs`). Once an owner has a thousand keys in the record, the leader has them moved to a page on disk, like settled evaluations. The record keeps a Bloom filter of two bytes a key.

Applying a command cannot read a disk. So an order whose key passes a filter takes no effect, and names the pages. The leader reads them, and proposes the order again with what it found.
The record checks that every page which may have the key was searched, so keys that move meanwhile are not missed. Pages already go with snapshots and backups.

Packing the keys would only have halved the memory. Refusing keyed requests at a limit would stop the clients for good, and keeping fewer would break the promise.

**Tests.** `test_a_dozen_analysts_idempotency_keys_stay_within_a_small_nodes_memory`, `keys_on_pages_are_remembered_and_take_little_memory` in the ledger, and a restart in `tests/test_keys.py`.

Cost: the format has a new command and new fields; an older folder's keys move at its first start. An owner with 100,000 keys has one request in twenty read a page and be proposed twice. They still take about 250 kB of the record.
