# Living members were taken for lost, and a lost half was waited for

## A busy link passed for a bad one

**Found by** the runs of [a hundred million sites](../decisions/hundred-million.md). One attempt lost three living members for slow links and two for silence, mostly while they exchanged their sites.

**Cause.** A member times its round trips to the voters, and is taken out of its gang if four in a row are 100 ms longer than usual. But a ping waits in the same queue as the member's own traffic. So whoever sent or received the most looked the worst.

**Fix.** A long round trip does not count while the link has carried over 4 MB a second (`ledger/src/route/round_trips.rs`).

**Cost.** A member with a link of 100 Mbit/s stays in a gang whose others have more.

**Not reproduced: the losses for silence.** On four nodes with 2.2 million sites and a core each, no call waited over 0.15 s. A member of 30 that got a sixtieth of a core was not suspected in 80 s.
So a thread of its own for the heartbeats was not built. Those machines were within a tenth of their memory, and their network delayed first contacts; either may have been the cause.

## Half a cluster was evicted only after 12 s

**Found by** a split of 254 machines.

**Cause.** When over a third of the members are quiet, the leader suspects itself, and waits three failure timeouts.

**Fix.** Under an overload all members are late by turns. So beyond 50 members that doubt ends if over a quarter are punctual, and none of the quiet ones has come back for half a timeout (`Detector::is_split`). In the simulator half of 200 are evicted after 5 to 6 s.

**Cost.** A split that heals after 5 s now costs the other side its work, as the loss of a rack always did.

**Tests.** `half_a_crowd_is_evicted_as_soon_as_one_member_would_be_unless_some_of_it_come_back`, and the simulator's crowd.
