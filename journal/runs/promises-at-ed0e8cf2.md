# The promises at ed0e8cf2

> An independent check of the release build. No answer was wrong or lost. The checker on starved cores kept only 21 of 24 rules, and the audit broke one: damaged spare copies stay on a disk.

Each row is one run, and every run of this build is listed. They ran side by side on three to six cores each, at load averages of 50 to 150 on 32 cores. The seed was 313808 unless another is given.

## What did not hold

**On starved cores the checker kept 21 of 24 rules.** This repeats [the run that kept 20](half-broken-runs.md#on-starved-cores-again): `python -m checker --seed 431907 --nodes 3 --threads 2 --minutes 30`, on three cores that it shared with six busy loops.
It saved 20,105 evaluations where that saved 11,077, so it was less starved. 858 of them met a loss. `nodes_return` now held. **Nothing was mended for the other three.**

| Rule | What happened |
|---|---|
| `work_goes_on` | Four evaluations outlasted their minute: two beside one full disk, and two in the churn. All were running, at 91% or more, and all work ended. We take it for [the known slowness](../bugs/work-crawls-among-many-fits.md), but did not trace them |
| `deserved_error`, `survives_losses` | All disks were full for 165 s, and two maps then failed as `unavailable`, since their files could not be stored. The error is retryable, and names the full disk. The earlier run had the same two failures |

**The audit broke `tidies_up`,** and kept its other 19 rules (`python -m audit --seed 313808 --minutes 6 --nodes 5`; 2,141 saved, 151 maps, 245 fits). One disk had a digit changed in every file, and three minutes later it still had ten damaged ones.
The ledger counted no unsound copy, and every dataset had three sound ones. The disks had 648 files where the ledger counted 613.

We looked at two of the ten. No log names them, and all four other disks have a sound copy of each. So we take them for [spare copies](../decisions/scrub.md), which a node keeps after computing on a dataset.
The ledger does not count those, so the scrub passes over them. They are hashed before they are read or counted, so no answer is at risk. That code is older than a30d9597.
But the manual says that any damaged copy is replaced (P49), and these are not. **Neither the program nor the rule was changed,** and the run was not repeated.

**Two upgrades from 2bd36ceb timed out by the script's fault.** Amid an upgrade, `nugget_by` and the effects of many stations are [now `unavailable`](../bugs/upgrades-break-sessions.md#a-limit-that-a-release-has-raised), as the manual says.
`tests/path_losses.py` still took that for a passing outage, and retried for its 60 s. It now demands that refusal of both, as it did of `scale` and `slopes`. Its new option `--gated` names the models that must wait, since a30d9597 has all four.
The rows for 2bd36ceb below are from the mended script, with the same seed. No model was expected to wait for a30d9597.

## Paths under faults

These are [runs of `tests/path_losses.py`](promises-with-the-new-models.md#how), with its rules and limits. Each answer must have the bits of its calm twin, except in an upgrade, and is held against its exact value. At the end all nodes lose power, and each must show every result.
A star marks a load or a fault that was added for this check, and is not in that script.

| Load | Faults | Answers; that met a loss | Worst error |
|---|---|---|---|
| 100,000 sites on gangs of 18, paths of 11 points | 27 | 52; 12 | 2.4e-10 |
| \* 210,000 sites on gangs of 17, jumping between two far points, so that anchors change; also a member killed with the leader | 26 | 42; 19 | 1.1e-10 |
| \* 100,000 sites in 23 uneven parts, on 20 nodes in four zones. A zone is killed, cut off, wiped or left without power, or a member dies with the leader | 25 | 48; 18 | 6.1e-11 |
| \* the same, with seed 520417 | 16 | 31; 10 | 5.8e-10 |
| \* 120,000 sites, half of them in towns, on gangs of 11 | 26 | 48; 15 | twins only |
| A scale with REML, a scale with noise and a gradient, `local` (twins only), kinds, slopes, and stations' effects | 8 | 93; 18 | 1.0e-10 |
| `spacetime` on six days | 7 | 12; 4 | 6.2e-11 |
| Outages of 30 s: three voters dead, all voters cut off, a wrong MTU | 6 | 12; 2 | 6.0e-11 |
| \* Steps of 1e-7 on 84,000 sites, beside the dataset in parts, on seven nodes; also a voter that returns at a new address | 7 | 25; 9 | 6.1e-11 |
| \* Those steps on three nodes, with a voter that moves, also while all have lost power | 12 | 22; 8 | 8.5e-11 |
| \* Such steps on a smooth field, on nodes too small for its gradient, so that differences stand in | 9 | 16; 5 | 9.6e-11 |

All held. Three paths chose new predictors after all three nodes had been harmed, and so left their twins, as the promises allow. All 37 near points were smoothed, and their slopes were within 0.09% of the exact ones.

## Upgrades

The paths were on the dataset in parts, on five nodes, and the new models were asked for at three stages. Each new machine had an empty disk, and two of the five had a new address.

| From | How | Answers | Verdict |
|---|---|---|---|
| a30d9597 | paths, in place | 41 | held; 2.0e-10 |
| a30d9597 | the same on quieter cores, with seed 520417 | 45 | held; 5.8e-10 |
| a30d9597 | in place, by the mended script alone, with seed 640233 and one file | 47 | held; 6.2e-11 |
| a30d9597 | paths, by new machines | 42 | held; 1.6e-10 |
| 2bd36ceb | paths, in place | 40 | held; 1.5e-10 |
| 2bd36ceb | paths, by new machines | 50 | held; 2.0e-10 |
| a30d9597 | `scripts/test-upgrade` | 2,559 | 24 of 24 |
| 2bd36ceb | `scripts/test-upgrade` | 3,449 | 24 of 24 |

In the first, no evaluation ended for 150 s, much as in [a review](review-of-loans-and-early-points.md#not-settled). It was no hang. A point of `spacetime` took 193 s on one crowded node, and the path, which asks for every node, was queued behind it while the others had no work.
On quieter cores the longest gap was 29 s.

## The other recorders

| Run | Seen | Verdict |
|---|---|---|
| `audit.full_fit`: 800,000 sites on 28 nodes, with the leader killed at 30% | its twin's bits; off by 1.2e-11 | held |
| The checker on 12 nodes in three zones with 80,000 stored sites: `destroy_zone,kill_in_repair,isolate_zone,cut_leader,destroy_zone_as_voters_move,kill_several` | 6,238 saved, 59 after a loss | 24 of 24 |
| `tests/large_losses.py`: gradients, a map, roads and whole fits | 12 faults; all had their twins' bits | held |
| `tests/fit_losses.py` | 8 faults; 192 saved, 20 after a loss; off by 2.0e-9 | held |

## Which promises were tried

| | Rows of [the list](../../tests/promise-list.md) |
|---|---|
| Held on 80,000 rows or more, under faults | P1 to P3, P5, P17, P18, P30, P31, P33, P37, P39, P45, P46, P54, P56, P92, P103, P130, P143, P144, P147 to P149, and the log-likelihoods of P140 to P142 |
| Held on smaller data | the other rows that name a rule of the checker or the audit, as far as the faults that were drawn reach. The audit drew only seven kinds |
| Broken | P49, for spare copies. On starved cores, the minute within which work must go on, and P31 and P33 as the checker reads them, for maps while every disk is full |
| Not tried | all rows that name only tests or benchmarks; separate machines; gangs of over 28 or of unlike processors; crowds of members at an election; large data at the edge of admission; maps and whole fits of the new models; the values of large gradients |

No trace was searched, so it is not known whether a fault met a product that was on loan.

The build 088a714d had four short trials of the added loads, which all held, and ten minutes of the starved run, which was stopped before a verdict to free its cores.
