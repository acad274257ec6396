# An independent review of the simulator, its fixes and recovery

> Recovery's rules are unchanged, and the closed port's fix holds on real sockets. Raft's assertions were off.

## What broke

**Raft's assertions were off in the simulator,** although its profile said that they were on. The settings for all dependencies overrode it. They are now on, and seeds 0..400 and 20000..20480 pass.

**A recovery that names an older voter stalls without saying why. This is not mended.** The manual does say to start them all with the new release.
Of three nodes of 2bd36ceb, one was lost. The survivor with the longer log was upgraded and recovered, with the other as its second voter.
That one set its log aside, and both then said only that there was no quorum. Once it was upgraded too, all four results were there. It is the same at 1ad30bee, before recovery was rewritten.
The guess is that the older node can read the recovery's greeting, but not its snapshot.

## What held

| Subject | How it was tried | Result |
|---|---|---|
| Recovery's rules | read line by line against 2bd36ceb | no change but the ranking of a rival |
| Its locks | every taker was read | none takes them in another order, and none holds the file's contents while it waits for a disk |
| Recovery on real nodes | six cases of `tests/bugs` | all right |
| Beside 2bd36ceb | a recovery from the shorter log, by either release | the other release blocks it, and is named |
| The seam | reading | only `scripts/simulate` sets the flag, in a target folder of its own. Its clock and chance are in a program that nothing links |
| The record's invariants | reading | no release has them. A debug build does, and pays for every member and run at each command |
| The simulator's checks | reading | none is vacuous. Any error but an outage counts as the refusal of a revoked token, but both requests would succeed with a sound one |
| The runner and the lints | reading | they need nothing that a clean clone lacks |

## A port that closes only to new connections

An nftables rule dropped or rejected new connections to a leader that had just been elected. At other times the nodes already had their connections for requests, and nothing failed.

| Program | Voters | Rule | A request through another node |
|---|---|---|---|
| 2bd36ceb | 3 | drop | still `unavailable` after 123 s |
| with the fix | 3 | drop | answered after 14 to 16 s |
| with the fix | 3 | reject | after 21 s |
| with the fix | 5 | drop | after 29 s |
| with the fix, and the other nodes have their connections | 3 | drop, reject | after 2 s and 11 s, with the same leader |

The first two rows are now the case `hangs/a_leader_that_takes_no_new_connections_stays_in_office`.

The fix did not depose a starved leader. One that ran for 50 ms of each 950 kept its office, and no request failed, though its connections were open already.
A new leader that ran for 5 ms of each 905, or 20 ms of each 1,720, was replaced within about 5 s, which is before the fix's 8 s. The second was tried on 2bd36ceb too, with the same result.

The deaf leader was not tried on real sockets. These commits changed no old test.
