# A node was ready before the copies were made

**How it showed.** Found by independent testing of the journal's suspicions. Disks were replaced in turn, each when the last node was ready, and up to 40 of 40 datasets were lost. After the first fix, independent testing of the operator's tools lost 21 of 60, with successors at new addresses.

**Cause.** Readiness asked only about the vote. And a dead member's copies count until it is evicted, unless a successor takes its address.

**Fix.** A starting node waits until no file lacks a copy that can still be expected, and counts only members that were heard from since its start. A third find lost 18 of 60 on new disks that were too small. So a node whose refusal leaves a file with one copy stays unready, at first for an hour, and [now until the file has a second](many-full-disks.md). Hearing the members costs up to a second at each start. A leader of format 17 cannot answer the question. To refuse would stop an upgrade that goes by readiness, so the node is then ready as before.

**Test.** `disks_replaced_in_turn_as_each_node_is_ready_lose_saved_files`, `a_node_whose_new_disk_cannot_take_its_copies_is_ready` and `machines_replaced_in_turn_at_new_addresses_lose_datasets`, in `tests/bugs`.
