# Runs of the checker on half-broken nodes and links

> Runs of the checker after the fixes for those, and what is left open.

All shared four cores with other runs, on a machine at a load of 80 to 300. Each was run once. None lost a saved result or gave a wrong answer, but **three broke a rule.**

| Faults | Nodes, threads | Seed | Saved | Rules kept |
|---|---|---|---|---|
| 30 minutes of [the long list](audits.md#at-1ddaf8cd-and-926ff327) and `rolling_upgrade` | 3, 1 | 779796 | 38,404 | **23 of 24** |
| `closed_port,no_full_packets,stalled_log,cut_gangs,slow_voter` | 4, 2 | 51207 | 8,664 | 24 of 24 |
| 30 minutes of all those | 12, 2 | 618513 | 29,739 | 24 of 24 |
| the same | 3, 2 | 920167 | 26,376 | **23 of 24** |
| `churn,churn`, with 80,000 stored sites | 3, 1 | 779796 | 3,046 | **21 of 24** |

The first had [spares of tiles](../bugs/steady-replacement.md), but not yet the fixes for [a wrong MTU](../bugs/wrong-mtu.md) or [a slow newcomer](../bugs/slow-newcomer.md). The last three were at 24d3518f.

**The first kept `work_goes_on`, which that seed once broke, and broke `nodes_return`.** Twice in its last rolling restart a node was not ready within 60 s, and no node handed over within the 20 s of its SIGTERM.
A node that returns checks all its files, by then about 2,000. Its time to be ready had grown from 10 s to 49 s in the run, so we take this for slowness, but did not prove that.
That also slowed its churn to a node every 20 to 35 s, so it says little about steady replacement.

**Seed 920167 broke `work_goes_on` once.** While one port of three was closed, a map stayed unfinished for over a minute, at 99% when it was last seen so. It was saved later. [Its record](#what-became-of-those) shows why.

**The last replaced a node about every 6 s.** Eight evaluations took over a minute; three of the four that the verdict shows stood at 80% or more. One map was refused as if it had killed its nodes.
It had kept getting a gang of one, because one node was dead and it shunned another that it had lost. Admission now gives it that node too.

## What became of those

- **Readiness** was [slowness](../bugs/slow-return.md), and is mended.
- **The map** was queued for 42 s behind its fit's earlier one. It took the leader 14 s to find the closed port, which now takes a quarter less. The map then ran for 27 s on 1.5 s of processor time, sharing two starved nodes with every other fit. Saving it took under 4 s.
- **A leader whose port is closed** was evicted when it made way, joined again, and then waited its turn to be called. Its successor now calls it first, so it keeps its vote for 1.5 failure timeouts, not 4.3 (`hangs/a_leader_with_a_closed_port_is_slow_to_lose_its_vote`).

These later runs shared five cores, two at a time and with other work, at a load of 60 to 330. Each was run once.

| Faults | Nodes, threads | Seed | Commit | Saved | Rules kept |
|---|---|---|---|---|---|
| `churn,churn`, with 80,000 stored sites | 3, 1 | 779796 | before the spares on disk | 6,848 | 24 of 24 |
| 30 minutes of the long list | 3, 1 | 779796 | 68938c60 | 22,315 | **23 of 24** |
| 30 minutes of all | 3, 2 | 177809 | 68938c60 | 23,685 | **21 of 24** |
| the same | 3, 2 | 920167 | 9afecf36 | 27,990 | **23 of 24** |
| the same | 12, 2 | 849117 | 9afecf36 | 28,799 | 24 of 24 |

All four long runs kept `nodes_return`, lost nothing and gave no wrong answer. **Each on three nodes broke `work_goes_on`** once or twice, always for the client whose log-likelihood is near zero and needs the dearest methods. In the first, such evaluations took up to 163 s for 3 or 4 s of processor time.
In the second, one that had asked for one node was refused in the churn, which broke two more rules. [That is mended](../bugs/steady-replacement.md), but only a unit test shows it.

## On cores of their own

Each of these had five cores to itself, and was run once. The first came before [the change to the workers' shares](../bugs/work-crawls-among-many-fits.md), so crowding had been a cause too.

| Faults | Nodes, threads | Seed | Commit | Saved | Rules kept |
|---|---|---|---|---|---|
| 30 minutes of the long list | 3, 1 | 779796 | 1503f7b6 | 58,210 | 24 of 24 |
| 30 minutes of all | 3, 2 | 849286 | c7743a88 | 48,131 | 24 of 24 |

## On starved cores again

bd23673d had 30 minutes of all faults, on 3 nodes of 2 threads (seed 431907). The load was about 130, and the host took a third of the cores' time. **It kept only 20 of 24 rules,** and saved 11,077 evaluations, a quarter of the usual.
Nothing was lost and no answer was wrong. It has not been repeated on cores of its own.

| Rule | What happened |
|---|---|
| `work_goes_on` | 18 evaluations outlasted their minute, most of them at 89% or more |
| `nodes_return` | After a read-only start, one node was still fetching small files after a minute, about one a second |
| `deserved_error`, `survives_losses` | All disks were full for 252 s, and two maps then failed as `unavailable`, with a message that names the full disk |

## Old sightings, tried again

| Seen once | Tried | Verdict |
|---|---|---|
| [A panic after SIGTERM](audits.md) | 25 stops by SIGTERM or SIGINT as a node checked an upload's parts; 13 cut the check short | No panic |
| A gang of 15 where `test_domains.py` asked for 16 | 16 nodes at a load of 300: twenty calm gangs, and one while a node was paused for 2 s | All calm ones had 16. The last had 15 and no loss. Admission leaves out a node that fails a probe, as it should |
| A refusal after eight restarts for cuts | Read; no run of the checker met it | It stands, as an explicit error. It takes a gang that cannot be repaired, and nine exclusions |
| [Silences on hundreds of machines](separate-machines.md) | 96 small nodes on five crowded cores: 90 calm seconds, and then the leader was killed | The leader stayed, and the slowest of 62 evaluations took 3.3 s. The first after its death took 24 s, which is not traced. `audit.fan_out` was not run |
| Predictors that were chosen again | `fit_losses.py --seed 14476`, five minutes | No rule broke, in only seven faults. Three fits of 34 chose again, each in an evaluation that lost a node and took three attempts. The script allows those; we did not trace them |
| A living node that counted as lost, at 800,000 sites and a load of 265 | Not tried under such a load | Unknown |

## Since then

- The slow evaluations are [traced](../bugs/work-crawls-among-many-fits.md).
- The second fault of seed 14476 restarts all nodes at once, which loses every copy of the predictors. So the fits then under way had to choose again, as [the promises](../../docs/promises.md) say.
  The [first sighting](audits.md), after one wiped node, is still unexplained.
- [A restart beside a closed port](../bugs/restart-beside-a-closed-port.md), [eight cuts](../bugs/eight-cuts.md) and [the leader's look at every file](../bugs/parts-disturb-every-file.md) are mended.
