# Idempotency keys can take a small voter beyond its memory (open)

**How it shows.** Twelve analysts who had sent 196,000 keyed requests, and as many without a key, took a node of 128 MiB to 180.

**The cause.** Each analyst's last 100,000 keys are promised to be remembered, and the record is in memory. A key takes 48 bytes there, and about 400 in all while a snapshot is
encoded and written. That is bounded, at about 45 MB for each analyst, but nothing reserves it. The ceiling sees it, so a large node only has less for evaluations.

**What was weighed, and not built.** Packing the keys would only halve this, and would weaken the test of a reused key. Refusing keyed requests at a limit would stop both clients for good, and
keeping fewer would break the promise. The cure is to move full generations to pages on disk, like settled evaluations. Applying a command cannot read a disk, so the leader would have to look a key up before it proposes.

**Test.** `test_a_dozen_analysts_idempotency_keys_stay_within_a_small_nodes_memory`, which is expected to fail.

Cost: none.
