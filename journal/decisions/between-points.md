# What lies between two points of a fit

> Fewer rounds of the ledger, quieter heartbeats, a shared pilot, and an ordering that runs beside the search.

**Problem.** With twelve analysts on 499 one-core machines, 0.19 s of each wait lay outside the point's run, and the leader's machine was 94% busy though it ran next to no tasks.
Every member also did work before its first task that does not shrink with the gang.

The figures are single runs on a shared machine with one to two runnable threads for each core, against b7944148. Counts are good; times scatter by a third. None is from separate machines,
and that kernel could not delay a link.

## What a point cost beside its tasks

*Wrong guess:* that each point ran as if its gang had never met. Connections, the stored form's chunks, the halo, rotations and moments already stayed in the dataset's cache, and freed pages stay for a minute.
So we built no second kind of state for a fit, which would need its own eviction, seals and repair. This was left:

| Step | Before | Now |
|---|---|---|
| Reads before a submission, each a round trip to the leader and one to the voters | 4 in a row | 1 round, on a connection that has submitted before; otherwise 3 |
| Commits of the ledger | 3: submit, admit, report | 2 |
| Exchanges of the leader with each member | 2 | 1, if the next point comes within 50 ms |
| The pilot on each member, where the log-likelihood is near zero (200,000 sites, 8 nodes) | 274 ms | 39 ms |
| The pilot elsewhere: `cities`; `medium` at 800,000 | 5 ms; 35 ms | the same |
| Decoding kept predictors, at 800,000 sites | 8 to 10 ms | their checksum |
| The covariance's tables, on each member (the same run as the pilot) | 28 ms | 16 ms |
| Building the graph | about 10 ms | the same |

Counted from one run's verdict to the next one's assignment, that makes 7 round trips in place of 14, with the client's, and 2 syncs in place of 3.

**One round of reads.** A connection remembers its last submission's token, fit and place, and so asks for the key, the fit and the latest answer together. Every read carries the token, so a revoked one fails there,
before the body is read. Reads under a lease would save the voters' round too, but the lead is handed on within a lease, so we did not try them.

**One commit.** The leader decides as if the submission were applied, and appends both entries on the condition that the log has not grown since. Otherwise it takes the two steps apart, as it does whenever admission would do more than
start this one evaluation. Nothing stored or sent has changed. To start a run before its submission is committed would save one more commit, but runs would then need names that the ledger has not given.

**The pilot.** Near zero it takes up to 4,096 samples. Each member still takes the first 64. If their scatter says that many more are needed, the homes of the pieces whiten them all, as a survey, and keep their samples.
The guess has the same bits either way. A first point then no longer fetches every sample to every member. A correction of the last point's guess would need no message at all, but would change what the budgets are tuned to. Stations are not shared out.

**The tables.** Each step of a series in double-double waits for the one before, so an octave's 8 or 32 series now go side by side. The bits are the same.

## The leader

We ran 128 real nodes, with twelve analysts who each asked for a tiny evaluation on 42 of them every three seconds.

| The leader, each second | Before | Without timers on quiet connections; rounds as above | With held heartbeats too |
|---|---|---|---|
| Idle: packets; cores | 1,277; 0.077 | 1,199; 0.062 | 796; 0.053 |
| Four points: packets; cores | 2,826; 0.115 | 2,250; 0.097 | 1,778; 0.090 |
| A wait outside its run, median | 22 ms | 8.5 ms | 8 to 14 ms |

Admission did not show in the profile. Most of the load was there without any work. Every accepted connection woke four times a second, and a heartbeat took seven packets: the request, a sign of life, the reply,
an acknowledgement of each, and often a ping. It now takes three. Through tunnels a packet costs far more than on loopback, so the count matters more than those cores.

A heartbeat that follows at once on an answer is marked as *held*. The listener then owes no sign of life, and the dialler pings after 1.25 s. A cut is therefore noticed no later than it could be before.
A release that does not know the mark sends signs of life as it did.

- *Wrong guess:* that pings were most of it, and that a later sign of life would do. That saved 6% of the packets.
- The first version of the mark saved nothing. It restored a flag that it had read before the wait for the frame.
- Not done: a waiting client still costs a round of the voters each second, about ten messages.

## A fit's start

The nodes that a fit claims are mostly idle while its driver reads, orders and surveys the data. They now make the stored form meanwhile, in the places that the first gang is likely to give them.
On six nodes with 800,000 sites of `cities`, the time from the first evaluation's submission to its first task fell from 2.7 and 2.5 s to 0.15 and 0.15. The search took 9.5 and 11.5 s, against 11.5 and 11.4.

An evaluation that only orders would have had repairs for free, but it would take a place in the fit, and admission would count its nodes as busy while they run errands. So this stays outside the ledger. The driver asks each node twice a second,
a node gives up for any run or if it has no memory to spare, and any failure leaves the ordering to the first evaluation.

What is left on the driver of a quiet machine: 1.25 s to read and order the rows for the approximation, and 0.9 s for the blocks' neighbours. Neither was changed.
