# Runs of the checker on half-broken nodes and links

All shared four cores with other runs, on a machine at a load of 80 to 300. Each was run once. None lost a saved result or gave a wrong answer, but **three broke a rule.**

| Faults | Nodes, threads | Seed | Saved | Rules kept |
|---|---|---|---|---|
| 30 minutes of [the long list](audits.md#at-1ddaf8cd-and-926ff327) and `rolling_upgrade` | 3, 1 | 779796 | 38,404 | **23 of 24** |
| `closed_port,no_full_packets,stalled_log,cut_gangs,slow_voter` | 4, 2 | 51207 | 8,664 | 24 of 24 |
| 30 minutes of all those | 12, 2 | 618513 | 29,739 | 24 of 24 |
| the same | 3, 2 | 920167 | 26,376 | **23 of 24** |
| `churn,churn`, with 80,000 stored sites | 3, 1 | 779796 | 3,046 | **21 of 24** |

The first had [spares of tiles](bug-steady-replacement.md), but not yet the fixes for [a wrong MTU](bug-wrong-mtu.md) or [a slow newcomer](bug-slow-newcomer.md). The last three were at 24d3518f.

**The first kept `work_goes_on`, which that seed once broke, and broke `nodes_return`.** Twice in its last rolling restart a node was not ready within 60 s, and no node handed over within the 20 s of its SIGTERM.
A node that returns checks all its files, by then about 2,000. Its time to be ready had grown from 10 s to 49 s in the run, so we take this for slowness, but did not prove that.
That also slowed its churn to a node every 20 to 35 s, so it says little about steady replacement.

**Seed 920167 broke `work_goes_on` once.** While one port of three was closed, a map stayed unfinished for over a minute, at 99% when it was last seen so. It was saved later. That is not traced, and has no case.

**The last replaced a node about every 6 s.** Eight evaluations took over a minute; three of the four that the verdict shows stood at 80% or more. One map was refused as if it had killed its nodes.
It had kept getting a gang of one, because one node was dead and it shunned another that it had lost. Admission now gives it that node too. Only a unit test shows this: the run has not been repeated.

## Left open

- No watchdog covers preparing and saving as such. Their known waits are bounded one by one: for a disk, a holder, a record, and a node's assignments.
- A gang that cannot be repaired is still refused as `unavailable` after eight restarts for cuts or sickness.
- A leader whose port is closed keeps its vote for some 19 s after it has handed on the lead. A restart of another voter just then left a cluster unavailable for 90 s.
- The leader still looks at every file for each part that it records.
- Not tried again: the panic after SIGTERM, the silences on hundreds of machines, the living node that counted as lost at a load of 265, and the predictors that were chosen again. All are in [the audits](audits.md) or [the runs on separate machines](separate-machines.md).
