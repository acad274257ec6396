# Independent testing of the speed work, and of the fixes at the limits

> One fix gave two leaders, and was taken out. Otherwise no fault lost a saved result, and no log-likelihood missed its bound.

All of it was done by models that had not written the code, on one crowded machine.

| Part | Finds | What held |
|---|---|---|
| The numerics of the speed work | none | 161 points against exact rings, of up to 220,000 sites: at most 0.35 of a bound. About 520 drawn problems were refused only where 252daf64 refuses |
| The clients | 8, all mended | 136 models against 5f7bdd7f, and 45 validations against dense algebra |
| The operator's tools | 2, both mended | 227 steps of random walks |
| Bounded maps, and drafts | 3: two restores at once (mended), a noisy field (bounded at a million rows), a track in time (open) | maps against conjugate gradients; kills at about 170 calls |
| Splits | 3, all mended | 11 flaps of half the zones, with their twins' bits |
| The gate, and large clusters | 2, both mended | upgrades under load from formats 23 and 24 |
| Changes of voters | 4, all in [the part that was taken out](../bugs/one-of-two-voters-moves.md) | 216 uploads that raced with deletions |
| The last mends | 5, all open: [a slow upload](../bugs/late-notes.md#voters-that-are-put-back-in-place), and in the clients [two](../bugs/replicates-in-a-false-order.md), [one](../bugs/labels-from-two-columns.md) and [one](../bugs/searches-pay-for-curvatures.md) | 30 optimizers' paths; 412 uploads under faults; no sound run was taken for stuck |

**The record of requests,** before these fixes: 13,471 requests on 14 nodes, under 49 faults and an upgrade. The worst of 1,696 answers was 1.1e-9 from an independent reference.
With the operator's walks, 106 promises held, 176 were not tried, and P51, P94 and N105 were broken by the two finds.
The same load ran again on f72fbd2c, for five minutes with 20 kinds of fault. All 14 rules that applied held, over 4,754 requests, and the worst of 1,180 answers was 4.7e-10 off.

## Cases that are weaker than their originals

The originals go by the clock, or take many minutes. A review found these differences, which remain.

| Case | What it does not show |
|---|---|
| `one_pause_costs_busy_voters_leader_after_leader` | that a successor stays. It counts bytes, and also passes with 252daf64 |
| `hundreds_of_members_take_their_leader_beyond_its_memory` | the leader's peak. It measures what a connection takes |
| `one_analysts_listings_stall_the_leader_for_everyone` | that the leader stays, which `test_routes.py` checks. It has 900 clients for 3,000 |
| `one_analysts_transfers_stall_all_others` | turns or cancellation, since its request is now refused cheaply |
| `waiting_requests_keep_others_from_their_results` | that the polls have begun. It waits 120 s for 20 |
| `many_small_parts_take_the_voters_beyond_their_memory` | a follower's memory |

The four cases of maps count collected tiles on fewer sites, where the originals measure memory.
