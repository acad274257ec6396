# The promises, with steady gangs and standing orders

> An independent check. No answer was wrong, refused or lost. Two runs on starved cores broke a limit on waiting, and one of those is not yet cleared.

It ran on eight cores that other work shared, at load averages of 30 to 200 on 32 cores. Each row is one run, and every run is listed.
The first two ran on 99dd6466, which still accepted bounds of up to 9e-9. The others ran on 1b888392, which keeps 5e-9. **No later commit was tried.**

## How

Nodes had their own network namespaces and disks. Analysts walked paths of 8 to 14 points: near steps, an excursion, a return, and a repeat. A small fit submitted batches beside them.
Every exchange was recorded. Members and leaders were killed, paused, cut off either way, wiped or left without power, within a point or just before the next was submitted.
On 1b888392 such a harm lasted until a point had ended in spite of it. Each run ended with a loss of power on all nodes, and then every node had to show every result.

Answers on rings and on a grid of the sphere were held against a Fourier transform and dense algebra that share no code with the program. Five points on clustered sites were held against 2bd36ceb.
Each point under faults had to have the bits of its twin from a calm pass, except in the upgrade and the runs with cancellations.

| Run | Seed | Faults | Large answers | Worst error | Verdict |
|---|---|---|---|---|---|
| One fit of 100,000 sites on 14 nodes | 4101 | 19 | 72; 64 on gangs of 12 or more, 40 with bounds over 5e-9, 5 returns to an anchor | 1.2e-10 | held |
| Three analysts of 80,000 sites on 12 nodes: rings, sphere, clusters | 320753 | 20 | 98; 11 met a loss, 9 returns | 3.1e-10 | held |
| That load on 9 nodes, upgraded in turn from 2bd36ceb | 220733 | 9 upgrades, 2 more | 28 | 9e-11 | held |
| 90,000 sites on gangs of 13, with many cut links | 4102 | 20 | 50 | 4.9e-11 | held, but for one twin (below) |
| Two datasets with the same sites on 7 nodes, with cancellations, gradients and changing widths | 286117 | 2 | 7 | 5.3e-11 | **a point took 73 s** (below) |
| The same again, since that one had reached so little | 187475 | 9 | 22; 4 gradients against exact slopes | 5.5e-11 | held |
| `audit.full_fit`, 100,000 sites on 8 nodes, with the leader killed | 20513 | 1 | | 4.0e-11 | held, with its twin's bits |
| `scripts/test-upgrade` from 2bd36ceb | 220734 | 13 | | | 24 of 24 |
| The checker, 3.5 minutes, `--analyst-sites 6000` | 139630 | 21 | | | **23 of 24** (below) |
| The checker with `closed_port` alone, and its lighter load | 139630 | 1 | | | 24 of 24 |
| The audit, 2 minutes on 5 nodes | 139631 | only 3 | | | 20 of 20; it found all 20 planted bugs |

No error against an exact value was over 0.06 of its bound.

## What did not hold

**The checker's *work_goes_on* broke seven times, while the leader's port was closed.** The leader handed on the lead after 13 s, and was out of the gangs after 19 s.
The four late evaluations that we traced did not have it in their gangs. They kept advancing, but slowly: one got 0.6 s of processor time in 58 s, on one node. The load average rose from 55 towards 190 meanwhile.
So we take it for starvation, but that is not proved. The lighter run had another victim, and does not clear it. **It needs the same command on quiet cores.**
For a second before it handed on, that leader proposed to evict five or six of the seven members. None of them had to join again.

**One point took 73 s, against a limit of 45 s for a point during a fault.** Its tasks had 6.7 s of processor time in 54 s on the clock, and its progress never stood still for over ten seconds. The limit was left as it was.

**One point lacked its twin's bits,** after all 14 nodes lost power within it. It had lost its predictors, which [the promise](../../docs/promises.md#2-each-tile-update-is-applied-exactly-once) allows. The scene asked too much. The answer was right.

Once, just after three cut links were healed, a point stood still for about seven seconds. It went on when the direct links revived. That breaks no promise, and we did not find the cause.

## Which promises were tried

By the rows of [the list](../../tests/promise-list.md), which has 188.

| | Rows |
|---|---|
| Held on 80,000 sites or more, under faults | P1 to P3, P12, P14, P17, P18, P30, P31, P33, P34, P37, P39, P45, P46, P54, P56 to P58, P68, P70, P108, N4, and the first half of P110 |
| Held only on small data, by the checker and the audit | the other rows that name one of their rules, as far as those few faults reach |
| In doubt | that no work waits a minute for a closed port |
| Not tried | all rows that name only tests or benchmarks, among them the clients, files and maps of large data; zones; full, hung and old disks; slow links; recovery; tight memory |

Nor were these reached: over 100,000 sites, over 14 nodes, two gangs of twelve side by side, finite differences on large data, and separate machines. We did not look at whether a gang's width was corrected, or whether a record came from its readers' copies.

## Repeated after the fixes

The same scenes were run again on release builds, side by side, with a load average of 45 to 100. The one who ran them had written some of the changes.

| Build | Seed | Held | Did not |
|---|---|---|---|
| 820a8a61, with the reviews' fixes | 139626, as before | wide gangs, three analysts, a rough field, a whole fit, both upgrades, and the checker with all 24 rules | the audit's *at_the_peak* |
| 1c5fbc81, without lasting weights | 143866 | wide gangs and both upgrades; the others were not run | |

So *work_goes_on* held on the seed that had broken it, with a lighter load on the machine. That fits starvation, and does not prove it.

In the audit, a fit of 219 rows with next to no field converged 0.013 below the best point of the dense grid. 2bd36ceb gives the same estimate to every digit. The manual does not promise the highest peak, and the search was not changed.

With 1c5fbc81, a fit of 800,000 sites on 28 local nodes converged in 53 s and three evaluations, beside other work, with its leader killed in the first. A second opinion on rotated sites was within 2.5e-11.
Two searches for an answer over its bound, on rings of up to 40,000 sites, were stopped after five minutes without a verdict. **So no search has ended since the last change to the numerics.**
