# Independent testing of 5f7bdd7f, and of the fixes since

> No fault lost an acknowledged result, and no log-likelihood missed its bound. The first versions of the fixes brought many regressions, which were mended.

All of it was done by models that had not written the code, on one crowded machine.

## Of 5f7bdd7f

| Part | Finds | What held |
|---|---|---|
| The core | 3, all in plain use: a panic under `slopes`, a refusal of 510 stations, and leave-one-out beside a noise of 1e100 | below |
| The clients | 18, of which 17 were silently wrong: labels, clocks and regions of new sites | 490 drawn models against dense algebra |
| The operator's tools | 4: votes on full disks in zones (two), stray pages, and a backup on a full disk | 17 runs with about 410 faults and actions, and 68 restored backups |

**The record of requests.** Five loads on 18 nodes had 4,859 exchanges and 161 faults. 572 log-likelihoods, 19 gradients and 43 maps were within their bounds. The exact values were of far-apart towns, so the far field had little to do.
Of 223 repeated jobs, 219 had the same bits. The other four trace to one fit that lost its predictors with two nodes.

| Verdict | Promises |
|---|---|
| Broken by the three finds | P4, P23, P39, P77, P90, P140, P142, N8, N9, N18, N132 |
| Broken, probably as known | P18, P147 |
| Held | B1 to B3, B6, B7, P1 to P3, P5, P6, P12 to P14, P17, P24, P30 to P32, P37, P45, P46, P56 to P58, P68, P121, P130, P141, P143, P144, N4, N84 |
| Not tried | upgrades, recovery, backups, zones, loss of power, flipped bits, quotas, security, speed, and the three clients |

## Of the fixes

| Change | Finds |
|---|---|
| [Lemma 18](review-of-lemma-18.md) | none in 3,943 answers; seven points on the text |
| [Lemmas 71 and 72](review-of-lemmas-71-and-72.md), and `local` | a gap in a proof; `local` in time still went by the rows' order |
| One kind of term | a regression with the codes of categories; a scale in another projection; a refusal |
| Labels of new sites | a regression under ignored spellings, two gaps and a refusal |
| The search for the leader | two regressions that evicted living members |
| Smoothing | seven, of which six were regressions and one a slope of zero |
| Whole sites, screenings, `anova`, the search on a scale | two gaps in `anova`; two regressions of the search |
| Failed syncs and objections | none |
| Notes and sweeps | two ways to erase a last copy under older folders, two regressions, and a hidden folder |

Each changed test was read by one of them. Two were less strict, and two cases covered less than their originals. All four were then tightened, which nobody has checked again.

## Leads that nobody followed

- Adding two zones at once to a cluster of one zone should hold back every answer until a newcomer has the ledger.
- Amid an upgrade, `commonest_build` counts sick nodes. Old nodes that are briefly cut off are kept out, and may hold last copies.
- A backup's copy of the ledger starts again whenever a snapshot drops a page that it needs.
- `cholla leave` cannot reach a node whose port is closed.
- A new fit may look for its predictors on an older fit's nodes, since their checksum leaves out the holders.
- While its file system was read-only, a node said that its folder is empty.
- R's `lend_again` may leak a loan once its key has expired.
- One validation of 400 sites with effects, a slope and a nugget of 1e-7 measured every entry for 55 minutes, on an early build of the fixes.
- An unsplit polygon across the date line gives the sites outside it. `--set h=0 --keep h` prints the file's `h`.

## What the fixes cost the main job

    bench/analysts.py --nodes 28 --seed 9100110 --sites 800000 --warmup 30 --seconds 90 --drain 1

One run each on 32 cores, which is too few to tell a difference of this size. A build ran beside the first. No answer had a second opinion.

| | Evaluations an hour | Core-seconds in tasks, an evaluation |
|---|---|---|
| With the fixes | 1,839 | 54 |
| 5f7bdd7f | 1,919 | 48 |

## The searches, on the last numerics

Eight climbs were started for half an hour, on seeds 7701 to 7708. Six ran to the end, and tried 69,669 problems. Two stopped early, since the search could not judge a gradient whose information is withheld. So the full half hour on eight cores is still to be run.

Two climbs reported a gradient far outside its bound, both at an `angle` of 1e-9. The reference was wrong: its difference took a step of 1e-34. For one of them, a difference of the program's own log-likelihoods gave the program's 41.12831, and not the reference's 41.172.
With a step of 1e-25 the two errors are 0.76 and 0.002 of their bounds. Nothing else was outside a bound.

The search over terms ran for half an hour from seed 500000, and found nothing.

## Leads of the last testing

- `anova` rejected 9.3% of 483 flat datasets at the 5% level, where a factor with levels of 4 and 5 rows is in both the mean and the scale. 5f7bdd7f rejected 16%. It has no case yet.
- Labels of seven digits in single precision may pass for new levels (`levels.rs`). That is from reading only.
- With 38 faults on crowded cores, five requests took 70 to 179 s. None did on a second run with the cores to itself.
