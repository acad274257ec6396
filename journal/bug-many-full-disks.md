# Repairs ended at the sixteenth full disk

**How it showed.** Found by independent testing against a record of requests. Beside 24 full nodes, three holders were replaced in turn by readiness, and 20 of 20 datasets were lost. Among 32 full nodes, a successor with an empty disk never became ready.

**Cause.** The record noted at most 16 stalled fetches of a file. The search for a holder ended there, and readiness excused the file. A 17th stall was dropped and never told again, so that copy was awaited for ever once one of the 16 had gone.

**Fix.** From format 19 every stall is noted, and only a file with no sound copy has a limit. To keep the search short, a member that stalls on a file with several sources is passed over for others as large, until it succeeds. For a file's second copy or second zone, all are asked. A full node refuses before it fetches. At worst the record holds one stall for each member and each file that has a single copy.

**The hour stays, and conflicts with safety.** A node that cannot take a file's second copy becomes ready after an hour, because a full disk may not keep a node unready for ever. A rollout that wipes disks by readiness alone, and waits that long unwatched, can then wipe the only copy. No rule for readiness can keep both promises. But this now takes every disk other than the holder's to refuse the file for the whole hour, where 16 were enough. To wait without end is safe for the data, and has a load balancer leave the node out; 293fd189 does so.

**Test.** `machines_replaced_in_turn_beside_many_full_disks_lose_datasets` and `many_full_disks_keep_a_new_node_unready_for_ever` in `tests/bugs`, and the last three of `spread_tests.rs`.
