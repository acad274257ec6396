# A thousand members keep the voters too busy to elect a leader

> Once a leader fell behind, the members' retries and new connections took all of the voters' time, and the outage never ended.

**Seen** at 49cfcac6. Two clusters of 499 members started together on the same 499 one-core machines, so five machines each had two voters and a thousand callers.
A leader was elected after 6 s and lost its quorum 6 s later. For the next five minutes neither cluster had one, though no machine had failed. One such cluster alone starts well.

A voter's machine had no idle time: 57% went to the kernel and its tunnel, 33% to the hypervisor, and 8% to each voter. It sent 17,500 segments a second over 8,300 connections, and handshakes were the largest part of its profile.
128 members blamed their MTU. The unexplained [wait of 66 s on 1,000 machines](../runs/separate-machines.md#a-thousand-machines) may have been the same.

**Cause.** Each cure for a cut link costs the voters more than the heartbeat that it stands in for, and overload looks like a cut to all of them at once.

| Who | In health | While answers were late |
|---|---|---|
| A member's heartbeat | one a second, to the leader | also one a second to every voter, which relays it, and a search with nearly three calls a second |
| Each of its links | nothing | a new handshake and a 9 kB trial after each 1.25 s of silence, given up when the old connection answered |
| Its test of the MTU | 10 kB to one voter every 4 s | the same twice, to every voter |
| The leader | nothing | probed every late member, and asked each voter to dial it too |

**Cure.** Whatever is added must shrink as the trouble lasts.

- A member's pauses grow from 2 s into an outage, up to half the failure timeout (`Context::backoff`). Voters do not wait. The test of the MTU rests meanwhile.
- A link for calls allows three times its peer's last delay, up to 5 s, before it dials again. One prompt answer ends that.
- The leader does not probe for lateness while over 64 members, and over a third, are late. It never moved work in that state anyway. A connection that ends is still probed.

**It costs** up to 2 s more for a member without a vote to find the leader after a long outage.

**It is only eased.** The same two clusters, at 0df881fa, lost several leaders each, and had all 499 members only after 80 and 90 s. That is one run. The voters' machines were still idle for only a seventh of the time.
The change to the leader's probes has no test.

## Pacing by the cluster's size

- A voter answers a ping with the number of its callers. Beyond 250, a member's longest pause grows in proportion: 4 s among 500, and 8 s among 1,000. So the searches and canvasses of all members together stay at about 500 calls a second, over five voters.
- A voter relays 32 copies of overdue heartbeats at a time. A slow leader used to get five for each member.
- A leader allows for those pauses before it evicts a member that it has not heard yet, or a crowd. Probes move work no later than before.

**What still grows with the cluster** is what it also sends in health, and one call from each member every 10 s. The two clusters have **not been run again,** so this is shown only by unit tests. One core may simply be too little for two leaders of 499.

## The pacing was not enough

The independent testing on separate machines found that 985 idle nodes on 250 machines still kept no leader for five minutes. [The search for the leader was then redesigned](../decisions/thousand-members.md).
