# Silent links

> The wire.

**Problem.** On 473 machines every gang of 256 or more was refused as `nodes_lost`, though its members were all alive
([scale](../runs/scale.md#what-failed-silent-links)). That network holds up the first packets between two nodes, for seconds when many
start at once, and has some dead pairs. Four seconds of silence cost a gang a member, and two members cost the evaluation.

## Decisions

**A relay carries a connection, not messages.** The first plan was to wrap each parcel in an envelope for a third member. That needs a
queue on the relay, a rule for when it is full, a second kind of acknowledgement, and a check of the incarnation at each hop. Instead the sender
asks the relay for a socket to the peer, and makes its usual handshake through it. Identity, TLS, checksums and signs of life stay end to end, and
the queue with its priorities stays at the sender. The relay holds 128 kB for each of at most 64 connections, besides the kernel's buffers, and TCP
pushes back. Envelopes were not built, so not measured. A one-way cut stops TCP both ways, and needs nothing more.

**Order does not matter.** A change of path can lose or overtake parcels. The engine's readers start every exchange and ask again, and its
simulator already drops, repeats and delays messages. The return to a direct link loses nothing: the detour is drained, not reset.

**A search begins after 0.5 s without a connection, or 1.5 s of silence on one,** and runs beside the direct dials. It asks another relay every
half second, up to three at once. A link on a detour tries the direct way after 1 s, and then at up to 8 s.

**Only nodes that have just answered are asked.** On a network that is slow because many pairs are new, a random member would be one more new pair.
A node has at most eight tries under way, however many of its links are silent. Every fourth try goes to a node that it calls (the leader, as a rule),
one at a time: that is all that a gang of two has, but a wide gang must not fall on the leader.

**A cut is not a loss.** A member complains only after four failure timeouts (16 s) with no path at all. By then a dead peer has been evicted.
The first member taken out is rebuilt by the rest; a second starts the evaluation again, on a gang that avoids the known cuts.
Neither counts towards `nodes_lost`. After eight such restarts it is refused as `unavailable`. The leader takes out only members that it hears,
so a dead one is still counted.

**Calls take no detours.** A dataset is sought at the parent, every holder and four other members, round after round for 32 s. Raft has its quorum.
Heartbeats already went through another voter, but the new test showed three holes in that:

| Seen | Cause | Cure |
|---|---|---|
| A member cut from the leader and three voters was evicted | voters were tried in turn, at 1.5 to 2 s each, and the turn could fall on the leader again | ask all voters at once who leads, and go through the first that knows |
| Members cut from the leader alone dropped out of new gangs after 20 s | the heartbeat itself tried the direct way again | try it on the side |
| One eviction just after a heal | by its timing, the question went down the old connection, and was lost with it; three reruns did not repeat it | ask once more |

**A voter must show that it reaches the leader.** The checker later cut the leader from two voters and both other members, and twice a member was
evicted (seeds 101 and 104). Both had been restarted, so we suspected a stale list of voters. The code and the timing point elsewhere: a voter that is
cut off still names the old leader, and so could win the question above. In seed 104 the member got through 5.9 s after the cut, which fits a 2 s timeout on
the leader and one on each cut voter; the logs do not show whom it asked. Now a heartbeat unanswered after 1.5 s is itself sent through all the other
voters at once, while the direct call goes on, and the first to bring back the leader's answer is kept. The leader hears the member after at most 2.5 s of its 4 s,
however many voters are cut. The price is up to four more copies of each late heartbeat at a slow leader, not measured on a large cluster; joins are not copied.
`python -m checker --analyst-sites 6000` then kept 18 of 18 rules with `--seed 104 --faults kill,cut_leader` and with
`--seed 101 --faults cut_leader,cut_leader,cut_leader,cut_links`, one run each.
`crates/ledger/tests/cluster/cuts.rs` now stages this, with the cut voters always first to answer. It failed three times of three on the routing as it was.

**The heartbeat's other ways go by the clock.** That last cure hung on one try of the search for the leader, and stopped at a voter that merely named another leader.
So a deposed leader, cut from three voters, paid 1.5 s to learn who led and 1.5 s more to learn that it could not reach that one. `cuts.rs` then failed once in CI, and in 9 of 300
runs side by side: by the logs' times, the call's own timeout fell on the second wait, and a third began. We did not try lengthening that timeout, because on paper it leaves a hole: with a slow election the same steps come to 6.5 s of the 5.5 allowed.
Now the canvass runs beside the search, from 1.5 s after the last answer and then once a second, and asks each voter to relay to whoever leads. The order in which
silent voters are met no longer matters. To keep a thousand nodes from all canvassing a new leader, it answers a late heartbeat at once instead of holding it. Joins no longer canvass.
The unchanged test then evicted nobody in 780 runs, at load averages up to 200. (One run's other test drew the address of a cluster beside it, so addresses now have three random bytes.)

## Measured

`tests/silent_links.py`: node processes in network namespaces, packets dropped by nftables, half of the cuts one way, every gang forced to all
nodes. A 32-core Xeon that others were using (load 14 to 32). Seconds, one run each. The first evaluation also pays for the dataset and fresh memory.

| Nodes, cuts, sites | Cut from the start | Same cuts again | Healed | Cut under way |
|---|---|---|---|---|
| 48, 40, 20,000, before this change | refused, `nodes_lost` | | | |
| 48, 40, 20,000 | 5.1 | 3.5 | 3.4 | 7.3 |
| 128, 100, 20,000 | 6.7 | 3.7 | 3.2 | 8.8 |
| 9, 6, 6,000 | 2.9 | 0.3 | 0.3 | 3.0 |
| the same under TLS, other cuts | 7.3 | 0.3 | 1.1 | 4.9 |

No member was taken out, and each factor had the checksum of a run on one node. With all 123 non-voters of 128 silent to each other for the first 8 s,
the evaluation took 17.9 s. With three of nine members reaching only one voter each, so that no relay joins them, it took 38 and 58 s, after
two and three exclusions, and reported no loss.

So a detour costs little once found. Finding it costs a second or more each way, and cuts that are met one after another add up.

The checker (seed 11, seven nodes, sixteen faults with every kind of partition) kept 16 of 16 rules over 21,233 saved evaluations. It saw 79 detours and no exclusion.

## What grows with the cluster

Read, not measured. An evaluation opens connections only inside its gang, to the dataset's holders and to the leader; its progress is asked of three
members. But every client learnt of other nodes from `/v1/status`, which asks each node how busy it is, so each `cholla loglik` called the whole
cluster. Clients now pass `usage=false`. Two things remain, both at the leader: admission looks over all members in memory after each commit that leaves
work waiting, and each member of a gang is sent the whole gang's list.

## Known limits

- One relay, not two in a row.
- A member that loses the leader has about 1.5 s to spare in finding a voter. If those links are all slow too, it is evicted, and that is a loss.
- A run of one node that can reach no holder of its dataset is refused as `unavailable`.
- Whoever holds the cluster's secret can have a node connect to any address.
