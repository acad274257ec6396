# Living members were taken for lost, and a lost half was waited for

## A busy link passed for a bad one

**Found by** the runs of [a hundred million sites](../decisions/hundred-million.md). One attempt lost three living members for slow links and two for silence, mostly while they exchanged their sites.

**Cause.** A member times its round trips to the voters, and is taken out of its gang if four in a row are 100 ms longer than usual. But a ping waits in the same queue as the member's own traffic. So whoever sent or received the most looked the worst.

**Fix.** A long round trip does not count while the link has carried over 4 MB a second (`ledger/src/route/round_trips.rs`).

**Shown** on five nodes in network namespaces, each behind 100 Mbit/s with a queue of 400 ms, while four clients uploaded through one of them for 50 s. With CUBIC, two members were taken out of a gang before the fix, and none after, in one run each.
With BBR, which keeps queues short, neither program lost any. That run needs a steady rate, so the suite has only `long_round_trips_count_against_a_link_only_if_it_carries_little`.

**Cost.** A member with a link of 100 Mbit/s stays in a gang whose others have more.

**Not reproduced: the losses for silence.** On four nodes with 2.2 million sites and a core each, no call waited over 0.15 s. A member of 30 that got a sixtieth of a core was not suspected in 80 s.
A profile of the thread that sends heartbeats, through a repair and a gradient on 16 nodes, showed nothing but traffic. So a thread of their own was not built. Those machines were within a tenth of their memory, and their network delayed first contacts; either may have been the cause.
Among 254 machines one living member did fail a probe, once, amid the repairs after a split. Its work was moved, and it stayed a member.

## Members that had just joined were evicted

**Found by** a run of 1,000 nodes on 250 machines, of the change that brought [longer holds](../decisions/thousand-members.md#the-second-round). It evicted 47 living members after a common start, and 11 after a power cut.

**Cause,** inferred from the logs. Most were evicted 4.1 to 4.6 s after they had joined, and learnt of it at that instant, so the leader was holding their heartbeats. A copy of the join, which another voter had relayed late,
had set the member's leeway back to none. While no hold was over 2 s that did no harm. The others had not had the answer to their join, and called again too late.

**Fix.** The detector remembers until when it holds any heartbeat of a member, and no copy shortens that. After a short hold it allows for a usual one, and a joiner gets as long as a member that searches.

**Cost.** Among 1,000, a node that dies as it joins is evicted after 10 s.

**Tests.** `a_late_copy_of_a_heartbeat_does_not_get_a_member_evicted_while_its_next_is_held`, and `after_a_short_hold_a_member_of_a_crowd_has_time_for_a_usual_one_and_a_joiner_for_its_search`.

## Half a cluster was evicted only after 12 s

**Found by** a split of 254 machines.

**Cause.** When over a third of the members are quiet, the leader suspects itself, and waits three failure timeouts.

**Fix.** Under an overload all members are late by turns. So beyond 50 members that doubt ends if over a quarter are punctual, and none of the quiet ones has come back for half a timeout (`Detector::is_split`). In the simulator half of 200 are evicted after 5 to 6 s.

**Cost.** A split that heals after 5 s now costs the other side its work, as the loss of a rack always did.

**Tests.** `half_a_crowd_is_evicted_as_soon_as_one_member_would_be_unless_some_of_it_come_back`, and the simulator's crowd.
