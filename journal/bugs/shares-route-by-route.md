# Some routes had no share, no cancellation, or no check of the token

> Those were added route by route, so each new route lacked them. Now one gate gives them to all.

**Found** by the independent testing of access, of operations and of limits, at 5f7bdd7f. No analyst could reach another's work. [The decision](../decisions/gate.md) has the design and its costs.

| What happened | Cause | Fix | Case in `tests/bugs` |
|---|---|---|---|
| A revoked token's upload went on for up to 37 hours, and held its name's quota. Its scores got 200 | The token was looked at again only after the last byte, if at all | The gate ends the request when its token's watch hears of the revocation | `security/a_revoked_tokens_upload_goes_on_and_keeps_its_owners_quota` |
| Its connections kept their places, so the new token's requests were cut off | A place was taken for the connection's life | The same watch makes them strangers' again | `security/a_revoked_tokens_connections_keep_their_places` |
| A flood of listings cost the leader its office, and another's evaluation took 30 s | The leader answered reads in the order of their arrival, and listed every part | Turns by analyst on the node and at the leader. A listing has one part of each dataset | `sharing/one_analysts_listings_stall_the_leader_for_everyone` |
| 40 requests for scores made another's evaluation 14 to 19 times slower | Each had a thread of its own | A handler gets a thread only in its analyst's turn | `sharing/scoring_takes_a_nodes_processor_from_other_analysts`, `sharing/one_analysts_transfers_stall_all_others` |
| Exports of a very wide history stalled a node for half a minute | Its pages were printed whole on the sockets' thread | They are printed aside, in parts. Over 4,096 parameters are refused: a dataset has at most 1,024 columns to scale by | `sharing/exports_of_a_history_with_many_scales_stall_a_node` |
| Idle polls kept others from their results for five minutes | A poll kept the room for its answer | It waits without room, and asks again once it has some | `sharing/waiting_requests_keep_others_from_their_results` |
| Datasets of 1,024 small parts took the voters past their memory | A file counted for 200 bytes, took about a kilobyte, and was copied for each snapshot and measure. Parts were not checked | Copies of the record share their files. A file counts for 384 bytes more, and parts are checked. Voters of 256 MiB now refuse the 19th such dataset, at a peak of 164 MiB | `memory/many_small_parts_take_the_voters_beyond_their_memory` |
| A gradient with many terms computed for 10 to 21 s after its cancellation | Its verdict was made outside the stop flag, and had no checkpoint | It is made as a task is, with checkpoints in its dear loops | `hangs/a_gradient_with_many_terms_outlives_its_cancellation` |
| `/metrics` told any token the rows of another's largest dataset | `cholla_peak_sites`, and the bytes of caches and runs | The first is for operators, and the others are rounded | `tests/test_routes.py` |

Four leads of that testing were mended with these, all by reading. One analyst's traces pushed out another's. An upload that was over its quota collected all its owner's parts, in memory that
nothing had reserved. Ending a loan went through its owner's unfinished uploads once for each of its datasets, in one entry of the log; it now does so once.
And an upload that was refused before it had told the ledger anything still logged its end, which nothing held back.

**What an analyst can still learn.** The nodes' traffic and peak memory are in `/metrics` and in the status for everyone. On an otherwise idle cluster, their growth tells roughly how large another's upload is.
