# Any number of losses

> A list of handovers, moving work before evicting, dividing a lost share, and evicting caches before failing.

## The problem

At ff42fc08 a run had one `lost: Option<usize>`, and a second loss ended its evaluation, however long ago the first had been repaired. With a node
replaced every 10 to 20 s, 7 of 8 evaluations of a fit ended as `nodes_lost`. Even one loss turned 7.7 s into 16.6: it took 3.9 s to notice a dead
process, and then one heir redid the whole share. A node that was stopped for 3 s of every 3.15 was never lost at all.

All times below, but those of the last section, are from a 32-core machine that other work kept at a load of 45 to 70. So they are rough, and core-seconds are given where they say more.

## Who owns what

| Option | Verdict |
|---|---|
| A set of lost nodes, and the owner by a formula | A formula over the survivors moves tiles between living nodes at each loss. Rendezvous hashing does not, but it cannot prefer a neighbour or an idle node |
| A table of owners that any edit may rewrite | A living node could lose a tile that it has announced and others are pulling. That needs epochs in every message |
| **A list of handovers,** each from one node that goes for good to a list of heirs | Chosen |

None but the last was built. Its one invariant is that **a member never gives up a tile.** So whatever a member has said stays true, messages need no version, and
a node that has heard of fewer handovers only asks the wrong owner. The protocol did not change, and the first schedules with many losses all passed.
The list's length is the table's version. Death, silence, a cut, a sick disk and SIGTERM all add the same entry. An heir may be a new place at the end of the gang, which is how an idle node joins.
The price is that a slow node loses all its share or none.

The record only vacates a place, and the leader then names the heirs in a second entry. So the policy can change without changing how a log replays, and it can
leave out nodes that are suspected. Otherwise a rack's share would be handed from one dead machine to the next. A vacancy is not stored: it is a place whose member takes no part. So the old
field `lost` could simply be dropped from snapshots. The old rule still applies to a log until its `RepairAnyLosses`.

**Names for later.** Graphs still name a `Home { node, strand }`. When they are renamed by span, we would keep `Ownership`, `Handover` and *heir*, and call
what is now a node's stretch a *lot*: `Home { lot, strand }`, with `Halo`, `Bands`, `Export` and `Tally` indexed by lot. A gang would then begin with a handover-like entry that deals the lots,
and a handover could name the lots that it moves. Moving a lot off a living node is sound under the invariant only while none of its tiles has been opened.

## What each change gains

| Change | Trial | Before | After |
|---|---|---|---|
| A list of handovers | 12 nodes, 90,000 sites; a zone of three, and one more a second later | refused, by its rule | 7.3 s, against 6.3 calm |
| | four analysts, a node replaced on an empty disk every 5 s | not run | 79% of the calm rate, none refused |
| Probing when a connection ends | one kill; the leader's log | eviction | the work moved 3.7 s before the eviction |
| Probing when a heartbeat is late | 8 nodes, 80,000 sites; the keeper stutters | 63 s, against 6.8 calm | 7.2, 6.4, 6.6 and 5.1 s, against 5.6 |
| Nine strands | 10 nodes, 290,000 sites, one kill at 70%: further core-seconds on the busiest node, which has about 9 | 4.3, 3.5, 5.9 | 0.9, 1.3, 1.6 |
| | the same, further seconds | 3.6, 0.4, 10.3 | 2.4, 1.8, 0.3 |

The last two rows are three runs of one build and then three of the other, not alternated. The others are single runs, of builds that had all these changes. `bench/losses.py` repeats all but the stutter.
The gain of an idle node's joining has not been measured by itself.

## Dividing a share

The code said that one heir must take all of a multiscale share, since each would make the halo again. That repeats work, but the gang is waiting anyway. By processor time a share is: the
far field's product 27%, the finest patches 27%, level 1 with its bands 32%, and the upper levels 11%.

The first plan dealt only the patches, because the far field's packages were private to their node. That would have left one heir 38%. So packages now travel between heirs, and in a gang are kept to the end.
A node also used to skip the bands that were its own. An heir now pulls those that another heir has made. The upper levels stay with one heir, since a pair that is missing there costs sixteen times as much with each level.

## Moving work before evicting

Evicting sooner was rejected: an eviction also moves votes and copies, and ends the node's identity. Moving work only repeats it. To keep a loaded machine from thrashing, silence moves nothing:

- unless another voter replies that it gets no answer either;
- while over a third of the members are late;
- out of a gang that would be left with under half its members, or whose nodes could not hold two shares.

Silence is not counted as a loss unless the node is then evicted. A node that falls silent twice counts as very slow for 16 s, so new gangs do without it. A dead leader still costs an election.

After SIGTERM a node goes on with its runs, which costs nothing if they end in time. Handing them over at once would always repeat its share. After 15 s it hands over the rest, and retires.

The loss of both keepers looked like damage: 30 s of waiting, and then an attempt with other probes and so other bits. Members now subscribe again when a keeper goes, and the next member copies or remakes the stored form.

## Work that kills its nodes

Counting losses cannot tell such work from a cluster of preemptible machines, or from a rack. Spark counts the failures of one task, and we do the like: the record follows each strand through the handovers.
Tiles that have outlived eight owners restart their run, and a restart weighs half as much as the owners that it cost. Admission already refused an evaluation after eight restarts. So one piece of work
kills 8 to 16 nodes, where it used to kill two for each submission. Work that kills its whole gang at once can do so eight times.

That rule refused two innocent evaluations in a run of the checker on three nodes (seed 281726), after five minutes of steady replacement and other faults, on a machine with eight busy threads to a core.
A gang only shrank, since no node was idle. And an evaluation shunned the last two nodes that it had lost, so six of nine restarts had a gang of one, whose every death was another restart.
It now shuns a minority at most, and a run's last member takes any node with room as a joiner. The rule can still blame work that lasts longer than the machines under it do.

## One loss and `too_large`

A gradient of 130,000 sites on a sphere, on nodes of 1,000 MiB, ended as `too_large` in 2 of 4 runs on 11 nodes that lost one, and in 7 of 8 calm runs on 8.

The first guess was the retry policy, and it did have two holes. A retry waited for a missing node only if that added 3% to its memory, which one node of forty does not. And if the leader was away,
it asked for twice its memory, whatever there was. Both are mended, and the first has a test in `node/src/records.rs`.

But the cause here was another. With no limit, each of 8 nodes peaked at 960 to 1,090 MiB, where `plan` says 622. A log of resident memory after each task showed most of it arriving with the
regressions, bands and traces of level 1, whose near pairs are kept for the covariance and for each derivative. A retry with a larger reservation used just as much, so it was only another throw of the dice.
Those pairs are a cache. An attempt at its node's ceiling now drops the older half of them, as often as it must, before it is stopped.

| One run each | ff42fc08 | With eviction |
|---|---|---|
| 8 nodes, calm | `too_large` after three attempts | saved at the first attempt |
| 11 nodes, one killed after 2 s | saved at the third attempt | saved at the first, by the repaired gang |

All saved answers had the same log-likelihood to the last bit. The forecast for a sphere is still too low for a node that never evicts. Raising it would refuse work that now completes.

## At full size

926ff327 on 32 AMD EPYC cores that ran nothing else: `bench/losses.py --nodes 28 --sites 800000 --repeats 1 --seed SEED kill leader zone term`, with the data simulated beforehand.
These are all the runs. Each answer came at the first attempt, with its twin's bits.

| Fault | Seed | Calm, s | Harmed, s | Added, s | Busiest node's core-seconds, calm and harmed | Lost |
|---|---|---|---|---|---|---|
| `kill` | 640351 | 9.6 | 10.4 | 0.7 | 10.2, 11.1 | 1 |
| | 640352 | 9.7 | 10.6 | 0.9 | 10.3, 11.6 | 1 |
| | 640353 | 9.3 | 11.0 | 1.6 | 10.2, 10.4 | 1 |
| `leader` | 640351 | 8.9 | 12.8 | 3.9 | 9.3, 10.6 | 1 |
| | 640352 | 9.5 | 12.4 | 2.9 | 10.2, 11.3 | 1 |
| | 640353 | 8.8 | 13.9 | **5.1** | 9.5, 11.1 | 1 |
| `zone` | 640351 | 9.6 | 15.3 | 5.8 | 10.0, 15.9 | 8 |
| | 640352 | 10.1 | 16.0 | 5.9 | 10.6, 16.6 | 8 |
| | 640353 | 8.9 | 14.6 | 5.7 | 9.4, 15.4 | 8 |
| `term` | 640351 | 9.7 | 9.8 | 0.1 | 10.5, 10.6 | 0 |
| | 640352 | 10.2 | 9.5 | -0.7 | 11.0, 9.8 | 0 |
| | 640353 | 9.1 | 8.3 | -0.9 | 9.9, 8.9 | 0 |

The leader's death once missed its target of 5 s. The busiest node worked only 1.6 s more, so the rest was waiting, presumably for the election. A zone's cost is all work. `churn` and `pause` were not run at this size.

What the changes cost a calm gang, by one run each of `bench/scale.py --nodes 28 --threads 1 --seed 640351 --repeats 2 --move 0.05 --opinions 0 medium:800000:28`:

| Build | Evaluation | Seconds | Core-seconds | Idle | GB moved | Peak MB of a node |
|---|---|---|---|---|---|---|
| ff42fc08 | first | 17.87 | 387.5 | 9.0% | 4.17 | 896 |
| 926ff327 | first | 14.94 | 319.3 | 8.8% | 4.25 | 950 |
| ff42fc08 | later | 9.02 | 229.4 | 7.3% | 1.89 | 896 |
| 926ff327 | later | 8.97 | 216.0 | 12.2% | 1.84 | 951 |

Both builds gave the same log-likelihoods to the last digit. Memory is up by 6%. The first row was the machine's first large run, so its time shows no gain.

## Churn on a full cluster

Twelve analysts with 800,000 sites each on 28 nodes kept only 41% of their calm rate while a node was replaced every 5 s (c882ae0c). Gangs had four nodes, and no node was idle, so none joined a gang until it was down to one member.
Heirs ran out of memory at a second loss, and six attempts started again. A node with room now joins if it has fewer runs than some member, and takes the whole share unless a member would otherwise idle.

Without checkpoints there is a ceiling. If a node lives for `L` seconds, an evaluation of `T` takes `-L log(1 - T/L)`. With `L` = 140 and `T` = 90 that is 62% of the calm rate, and 70% needs `T` below 75.

### The runs

Each is `bench/losses.py --nodes 28`, once, on 32 AMD EPYC cores that ran nothing else. The seed was 163648 at c882ae0c, and 754115 at c25b94f8, which has the joiner. Every answer had its twin's bits, and none was refused.

| Further arguments | Commit | Result |
|---|---|---|
| `--sites 800000 --repeats 2 kill leader zone` | c882ae0c | calm 8.2 to 9.6 s. A kill added 0.8 and 0.7 s, the leader's 3.3 and 2.5, and a zone 5.0 and 4.1 |
| `--sites 30000 --seconds 30 --request '{"method":"cholesky"}' churn` | c882ae0c | 5,167 an hour calm, and 4,770 harmed: 92% |
| `--sites 50000 --map 20000 --seconds 30 churn` | c882ae0c | 3,936 and 3,795: 96% |
| `--sites 800000 --seconds 60 churn` | c882ae0c | **cut off** after 168 s of churn, with 9 answers against 19 in 146 s calm: 41%. Five analysts had none |
| | c25b94f8 | 599 and 436: 73%, with 42 nodes replaced. Two attempts outgrew their memory, and the slowest answer took 213 s against 98 |
| `--sites 800000 --seconds 1 upgrade` | c882ae0c | **cut off** after 300 s of upgrading, with 29 answers against 12 in 88 s calm: 71% |
| the same without its warm-up | c25b94f8 | **cut off** after 247 s, with 22 answers against 12 in 99 s: 74% |

The 41% and the 73% are not the same measure. The script adds up each analyst's own rate, and those who are done leave their nodes to the rest. By answers over the whole time, the second run had 16 in 213 s against 19 in 140, which is **55%**.
A steady load should lie between those two figures, so the target of 70% is not shown. Three runs met the time limit that we had given them, so no upgrade of this size has been seen to its end.

### Heirs that lack room

The script now keeps every analyst at work to the end. With the numerics of 3b9f3e80, an upgrade of all 28 nodes then ended, with none refused, at 374 evaluations an hour against 625 (seed 3176642).
**Churn had not ended after 800 s** (seed 16354714), and nine attempts had outgrown their memory and started again. Members have room for a quarter of a share, and in a gang of four each inherits a third.

Such a run now takes any node with room as a joiner, and waits up to 15 s for one. Under churn that is usually the replacement. Reserving room for a whole share would halve what a calm cluster holds, so we did not build that.

At 34237c87 churn kept **76%** of the calm rate: 442 against 584, with 60 nodes replaced, and no attempt started again (seed 14863917, one run). That build also needs less memory a site, so the gain is not this rule's alone.

Single losses at e240fd11 (seed 16123302), on calm twins of 7.1 to 7.7 s: a kill added 1.1 and 0.7 s, the leader's 1.0 and 0.8, and a zone 5.3 and 6.2.
