# Verdicts on the promises under faults, at b261f501

> A record of requests under faults, held against the promises. One was broken, and holds since its fix.

By a model, on six cores of a crowded machine (a load of 20 to 180 on 32 cores). The rows are those of [the list](../../tests/promise-list.md).
*Held* means that nothing tried broke the row, and covers only what the evidence names. No commit after b261f501 was tried.

## The runs

All have five nodes of one thread, except seed 337856, which has three. The checker's two runs have a dataset of 26,000 sites. Faults are counted as each program logs them.

| Run | Commit | Seed | Faults | Exchanges | Saved | Result |
|---|---|---|---|---|---|---|
| audit, 6 minutes | 81dde111 | 70723 | 12 | 22,072 | 2,129 | **two of 20 rules broken**, by *stamp* |
| audit, 5 minutes | 1ad30bee | 95587 | 14 | 27,593 | 3,314 | 20 of 20, and no planted bug missed |
| checker, 7 minutes | 1ad30bee | 80622 | 38 | 41,983 | 9,792 | 24 of 24 |
| checker: two recoveries, kills, a pause, a wipe | b261f501 | 197494 | 17 | 11,268 | 2,313 | 24 of 24 |
| `scripts/test-upgrade` from 2bd36ceb | 1ad30bee | 82313 | 11 | 11,595 | 2,697 | 24 of 24 |
| the same | b261f501 | 139911 | 11 | 19,489 | 4,846 | 24 of 24 |
| new load | 1ad30bee | 710847 | 15 | 8,150 | 1,163 | **broken**, by *pages* |
| new load, new addresses | 1ad30bee | 337856 | 4 | 4,908 | 1,059 | **broken**, by *pages* |
| new load | b261f501 | 710847 | 17 | 11,219 | 2,144 | all held |
| new load, new addresses | b261f501 | 159488 | 15 | 9,358 | 1,426 | all held |

**The new load** has its own SciPy reference and its own judge, and is not kept here. Its clients follow paths with steps of 1e-8, 1e-6 and 1e-4 on 500, 6,500 and 26,000 sites, singly and in batches.
Others upload, delete, and issue and revoke tokens. A run has three parts:

1. The nodes begin on 2bd36ceb. Each is killed and replaced by an empty folder with the new program once the last is ready, the leader last.
2. The leader or a member of a gang is killed, paused or wiped, or all are killed.
3. With the load stopped, all ledgers but one old copy are destroyed, and the cluster is recovered from that.

Three more runs of it are not in the table. Two were trials on 6f746e34, and one ended early at seed 159488. They showed mistakes of the load itself: it misread the content of an upload in parts,
destroyed the only copies of a file, expected a check of `stamp` that 6f746e34 did not have, and expected a URL of a node that was lost under 2bd36ceb.

## What was broken

- ***Pages* (P130).** Twin paths differed in their bits. After each MiB of results, the ledger moves settled evaluations to pages on disk, and the search for a point's neighbours stopped at the last page.
  So up to 64 points of every open fit were not smoothed, with no fault and no warning. Every answer kept its bound. Mended in 58e8c409; the case is `other_results_switch_off_the_smoothing_of_near_points`.
- ***Stamp*.** All 151 complaints of `like_its_twin` and `same_bits` were of the field `stamp` alone, which 20ed4c1e had already taken out of final answers. That run also missed its planted bug for `same_bits`, a rule that was broken anyway.

Starved cores broke no rule.

## Verdicts

Counts are from the two new loads at b261f501, unless they name another run.

| Promises | Verdict | Evidence |
|---|---|---|
| P1, P3, P110 | held | 3,570 answers, the worst off by 1.2e-9 and none by over 0.69 of its bound. Of 248 on 26,000 sites, 190 had kept predictors and 50 met a loss |
| P130 | **broken** at 1ad30bee, held at b261f501 | 1,555 smoothed answers, 151 of them on 26,000 sites. Differences over 1e-8 were right to 5e-13 of the log-likelihood. 1,567 answers had their twins' bits. Seven pairs of large paths were compared only until they learnt from different points |
| P12 | held, at 1ad30bee with no fault | 120 gradients along three chains of near points were within 0.22 of their bounds |
| The brief's order, exactly once, lost nodes and saved results | held | the checker and the audit; 24,420 readings of results and 2,286 of datasets were unchanged |
| P50 | held | 1,375 ids, none twice, through leaders' deaths and a recovery that forgot some. A forgotten evaluation's `stamp` found nothing |
| P51, P94 | held | 196 deleted files left no copy, nor one set aside. All 12 forgotten files were set aside and listed, and none that was in use |
| P53, P55 | held | after each recovery every token was suspended, also through a leader's death. Only confirmed ones worked again, and no revoked one could be confirmed. Restores: the audit |
| N26a | held for the status | a lost node was listed by every node, also after the leader's death, and no longer once it was back |
| P54, P108 | held | in place, and by ten new machines: nothing acknowledged was lost or changed |
| Other rows that name a rule of the checker or the audit | held, as far as the drawn faults went | the runs above. Zones were not tried |
| N26b; the 14 days; `cholla forget`; ids in a cluster of one; metrics and the page | not tried | |
| P22, P112, N7, N15, N19, N58, N60, and every other row with no such rule | not tried | no Python or R client ran, nor a fit of 800,000 sites |

## Are the narrowings stated honestly?

| Narrowing | Judgement |
|---|---|
| A deleted file's copy can stay for 14 days (P51) | Yes: in the list, the manual and the changelog |
| Smoothing has exceptions (P130) | Yes, in api.md. The list leaves out all double, a move that does not fit the bound, and steps in several parameters |
| A confirmed token opens a restored cluster and its original (P48) | Yes |
| "No id comes twice" (P50) | promises.md has two exceptions, which the list lacked, and now has. api.md only links to them |
| Three inputs that give a wrong result with no warning: swapped coordinates, a lost nodata value, an unnamed row of means | promises.md states them, and the list now does. But they have left the README's known issues with no fix, and the README does not point to them. Their cases now test the remedy, so the shorter `open.txt` is no progress there |
| A higher peak beyond the bound on the ratio (P16) | Stated in models.md, and the fit warns. It too left the known issues as a limit |
