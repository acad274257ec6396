# Lateness must add no work

> Only a member's heartbeat searches for the leader, one voter after another, and the voters hold those calls. All else is paced by the number of members.

**Problem.** On 250 machines, 985 idle nodes kept no leader for five minutes. [Two rounds of pacing](../bugs/voters-drown-in-retries.md) had eased single causes. The independent testing counted, on 300 nodes after one pause of the leader,
four times the heartbeats, ten times the reads with 2 MB of answers a second, and 88 new connections a second. To each member an overloaded voter looks like a cut link, and every cure for a cut costs the voters more.

## The design

| Before | Now |
|---|---|
| Every request searched for the leader by itself | Only the heartbeat does. The others wait until it is answered |
| An overdue heartbeat went to all voters at once, again and again | It goes to one after another. A voter has at most one of a member's, and holds it until it knows a leader |
| Each voter relayed 32 overdue copies at a time | Four. The leader answers those at once, so a sound leader still takes thousands a second |
| A late read fetched all members, to learn whether the leader could read it | A node that cannot read a call has always said so, by an empty answer. That is now believed |
| `/v1/ready` fetched all members | It reads an overview of fixed length |
| Tests of the MTU, scrubs and declarations of spares came at one pace | Beyond 50 members their pauses grow in proportion |
| A silent voter was pinged each second, and dialled again after 1.25 s | From 200 members, every 4 s and after 5 s |
| Any closed connection, and any late member, brought a probe | Only the connection for heartbeats. In a large cluster only members with work, and not while the leader's own voters are slow |
| Each join could move the votes | Sound voters stay while the cluster grows |
| A heartbeat each second | Beyond 500 members, up to every 2 s |

## How it was measured

`scripts/simulate SEED --crowd=N` counts the segments that reach each machine, on a simulated clock. It can also limit what every machine takes in to 85% of the leader's usual traffic, which stands for a voter that is short of processor time.

| Step, among 200 members | Under that limit |
|---|---|
| The search, the held calls and the paced chores | 3 offices in 30 s, with no fault. Members that join together beat together, so Raft's answers waited a second behind them |
| With the first hold after a search shortened at random | steady, but successor after successor fell after a pause. Each member called twice in the new leader's first second |
| With the search's own call held for a random time | fell again with no fault. Probes of a few late members made every voter dial, and brought the leader 400 segments a second |
| With probes only for members that have work, and holds spread over a whole interval | steady on four seeds of four. After a pause three kept their first successor, and one its second |

Without the limit, the busiest voter got 245 segments a second in health, 241 with the leader paused, and 148 with most voters paused. Among 1,000 members the first two were 578 and 588.
The program before had 308, 316 and 385 on one seed, and so fails the test by either of the last two. It outlived the simulated overload on that seed, which counts neither a handshake's work nor an answer's length.

The 588 of a pause among 1,000 members failed the test, which CI runs with 200. An allowance of 5% was tried and withdrawn: a review found that it also passes the program before. [The second round](#the-second-round) found the causes.

The script that found the collapse holds 200 real nodes to a share of a core, and pauses their leader. At four shares, from 10.1% down to 5.9%, no successor fell. It goes by the clock, and is not in the suite.

400 real nodes on three cores of one machine, one run each, beside other work:

| | 5f7bdd7f | Now |
|---|---|---|
| The idle leader's share of a core | 10.0% | 8.5% |
| A request after the leader is killed | 4.4 s | 1.3 s |
| The same after it is paused | 6.0 s | 3.2 s |
| The busiest other node in those 20 s | 4.8% | 2.0% |
| The leader's peak of memory | 174 MiB | 128 MiB |

1,000 real nodes on eleven cores, in one run, were all ready 17 s after their start, under their first leader. That took 11% of a core while idle, and 225 MiB.
A request was answered 3.9 s after it was killed, and 2.8 s after its successor was paused. Each time there was one election, and no living member was evicted.

## What went wrong on the way

The first version gave seeds their turns among the voters, and waited a second or more for each. An independent test with 24 seeds had all members evicted after an outage had ended. Another had members evicted that could reach only one voter.
Seeds are now called beside the voters, and a member goes straight back to the voter that has named a leader which it cannot call.

## Options that lost

| Option | Why not |
|---|---|
| Strictly one call outstanding | A member with three silent voters could not reach the fourth before its eviction. One for each voter bounds a voter's queue as well |
| Longer heartbeats only for idle members | The leader's load would double just when a thousand members all have work |
| A thread of its own for Raft | On one core the kernel's work on packets was the larger part, and a thread does not overtake that |
| The format and the count of members in every greeting | Earlier releases refuse a field that they do not know, and must still be able to read why they are kept out |

**It costs** a later eviction among over 500 members: 6 s in place of 4 at 1,000. In a large cluster a member finds a new leader up to one heartbeat later, and a wrong MTU or a lost copy is noticed later.

## The second round

With the design above, 1,001 nodes on 255 one-core machines served 12 s after a common start and 13 s after a power cut, and a killed leader cost one election. But the idle leader's machine was 34 to 36% busy, with 2,400 open files.
Each frame that reached a voter in the simulator was then counted by second and by kind.

| What the count showed | Change |
|---|---|
| 994 of 1,000 heartbeats came within a quarter of a second. A member chose its random first hold when it joined, and at a first start the leader does not yet count the members then. A deletion, or the end of a wide run, also put all in step | A new random hold after each early answer, and whenever the interval has grown by a quarter |
| All members made their first test of the MTU 4 s after the start, and their second within the test's pause | The first is spread over a whole period |
| An eighth of the leader's calls were pings and those tests | They go to the other voters |
| During an election 600 members dialled each of two seeds that had no vote | Seeds wait for a failure timeout |
| A paused voter got 500 segments a second: pings behind unanswered calls, and a new handshake from each member every 5 s | No such ping, and 25 s of rest after a handshake that its machine took |
| Once the pause passed, the overload that follows it in the test **never ended:** four offices in a minute. With 85% of the capacity the leader's queue is 0.4 s long among 1,000, and members search after 0.5 s | *Relief:* a member adds its answer's lateness to its next holds, and halves that at each answer |

| Segments a second at the busiest of 1,000, seed 1 | Before | Spread, and the leader spared | With relief | And 3 s for idle members |
|---|---|---|---|---|
| health | 577 | 533 | 519 | 369 |
| the leader is paused | 609 | 530 | 465 | 324 |
| offices begun in the last spell of overload | not reached | 2 | 0 | 0 |
| most voters are paused | not reached | not reached | 506 | 270, with the quieter links |

Under that overload the first successor still fell once among 1,000, and the second stayed. Among 200, none fell on three seeds.

A held call takes three segments: the request, a bare acknowledgement, and the answer. Whichever end waits has to acknowledge by itself, so no order of messages saves one. Only fewer heartbeats do.
So the option of longer heartbeats for idle members, which lost above, is now taken in part. The load with all at work is what it was, and relief bounds it.

On 250 machines, in one run, 1,000 nodes then served 11 s after a common start and 10 s after a power cut. The idle leader's machine was 29% busy, with 152 MB where it had had 235. A killed leader cost one election, and no wait over 12 s.
In the simulator, a quarter of 1,000 members were cut off from the leader and from one more voter, and none was evicted.

[Deletions](../bugs/a-deletion-wakes-every-member.md), [links](../bugs/links-are-in-no-budget.md), [the votes](../bugs/joins-move-sound-votes.md) and [splits and busy links](../bugs/living-members-taken-for-lost.md) have files of their own.

**It costs** 2 s more until an idle member of 1,000 is evicted, and 1 s more until it is probed, if it has died just before it is given work. After an election or an overload both take up to 4.5 s longer, for two or three heartbeats.

## What is open

- **The crowd test with 1,000 members fails again, at a later step.** It passed twice on seed 1. With [the mended detector](../bugs/living-members-taken-for-lost.md#members-that-had-just-joined-were-evicted), and other work merged, the change of leader is still within its limit (325 against 369).
  But under the overload one more office began between 30 and 60 s after the pause, where none may. So relief is only just enough there. This was not traced. CI runs 200 members, which pass.
- A run's assignment lists its gang, so the leader sends a gang of 1,000 about 40 MB at its start and at each handover.
- The node that spreads a fit's pieces of predictors reads the whole status, once for each anchor and after each change of members.
- The leader's load is at its peak with 500 members, or with 1,000 that all have work.
