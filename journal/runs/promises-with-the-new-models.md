# The promises, with the new models and predictors in pieces

> An independent check. No answer was wrong, lost, or unlike its twin. Two runs on starved cores broke a limit on waiting. Both held when all was [repeated after the last fixes](#repeated-after-the-last-fixes).

It ran on three to eight cores that other work shared, at load averages of 60 to 235 on 32 cores. Each row is one run, and every run is listed. The last commit that it tried was 0df881fa.

## How

[`tests/path_losses.py`](../../tests/path_losses.py) is new. Analysts walk paths on 82,000 to 164,000 rows, or 30,000 for `local`, and every exchange is recorded.
A member or the leader is killed, restarted, wiped, left without power, paused or cut off either way, within a point or between two. That lasts until a point has ended in spite of it.
Each answer must have the bits of its twin from a calm pass, except in an upgrade. All but those of `local` are held against a Fourier transform on rings, which shares no code with the program.
At the end all nodes lose power, and each must then show every result.

| Run | Build | Seed | Faults | Answers; that met a loss | Worst error | Verdict |
|---|---|---|---|---|---|---|
| 100,000 sites on gangs of 18, paths of 11 points | 153dc466 | 258840 | 17 | 35; 14 | 4.1e-10 | held |
| A scale with REML, a scale with known noise and a gradient, `local`, kinds, slopes, and 82,176 stations' effects | 0df881fa | 258840 | 8 | 86; 19 | 1.1e-10 | held |
| `spacetime` on six days | 0df881fa | 258840 | 3 | 6; 3 | 4.6e-11 | held |
| Those two loads on one cluster | 153dc466 | 258840 | none yet | not judged | | **a point took over 240 s** |
| `audit.full_fit`, 800,000 sites on 28 nodes, with the leader killed | 0df881fa | 258840 | 1 | 3; 1 | 6.4e-11 | held, with its twin's bits |
| `scripts/test-upgrade` from 49cfcac6 | 0df881fa | 258840 | 13 | | | 24 of 24 |
| Paths and new models during an upgrade from 2bd36ceb | 153dc466 | 258840 | 1 upgrade | not judged | | **a point took over 240 s** |

These ran on earlier builds. The first three and the last had no pieces, no couplings and no former anchors.

| Run | About | Seed | Faults | Answers | Worst error | Verdict |
|---|---|---|---|---|---|---|
| Paths and new models during an upgrade from 49cfcac6 | 01478ee4 | 5503 | 5 upgrades, 3 more | 50 | 5.7e-11 | held |
| Outages of 30 s: three voters dead, all voters cut off, a wrong MTU | 01478ee4 | 5503 | 5 | 8 | 4.0e-11 | held; all were back within 3.6 s |
| Gangs of 18 | 01478ee4 | 5502 | 11 | not judged | | void: a paused node got SIGHUP just as the shell that began the run ended |
| Gangs of 17, with every other point an anchor | 07515983 | 5504 | 13 | 19 | 4.1e-11 | held |
| A member of 17 killed at 30% to 99% of an anchor, in two runs | 07515983 | 5 | 22 | 48 | | every later point kept its predictors and its bits |
| `scripts/test-upgrade` from 2bd36ceb | 07515983 | 5505 | 13 | | | 24 of 24 |
| The new models | before b92c6868 | 5501 | 5 | 76 | 7.9e-11 | held, but that build still refused the stations' effects |

## What did not hold

Both late points were of `spacetime`, whose tasks take 75 to 85 core-seconds on these rows: about ten times the plain model's. The limit was left as it was.

- **In the upgrade** the point ran on one node, when the others were getting about a tenth of a core each. It kept advancing, and had come a third of the way. We take that for starvation. **It needs the same command on quiet cores.**
- **Beside six other analysts** it was queued for 170 s, while 86 of their points ended. It then ran, and had come three quarters of the way. The manual lets evaluations of under ten seconds pass one that waits, and sets no limit to that.
  The two loads were then run apart, which is a lighter test, and does not clear this one.

## Also seen

- During an upgrade, `scale` and `slopes` were `unavailable`, from either release. But `nugget_by` on many sites and the effects of many stations can get the earlier release's `invalid_input`, which is not retryable. The manual says `unavailable` for all that is new.
- By our reading, a member that dies between an anchor's verdict and the keeping of its piece costs the fit its predictors, and so its twin's bits. We could not hit that moment.
- We found no fault in the members' slower calls during an outage, by reading or on nine nodes. A crowd of members was not tried.

## Which promises were tried

| | Rows of [the list](../../tests/promise-list.md) |
|---|---|
| Held on 80,000 rows or more, under faults | P1 to P3, P5, P17, P18, P30, P31, P33, P37, P39, P45, P46, P54, P56, P143, P144, P147 to P149, and the log-likelihoods of P140 to P142 |
| Held on small data, by the checker in the upgrades | the other rows that name one of its rules, as far as those faults reach |
| Not tried | the audit; maps, validations and whole fits of the new models under faults; the values of large gradients; zones; full, hung and old disks; tight memory; separate machines; all rows that name only tests or benchmarks |

## Repeated after the last fixes

The release build of 6a1908e2 took these side by side on 32 cores, at a load of about 55, once each and with seed 258840. All held. The first two rows repeat the runs that had failed.

| Run | Faults | Answers | Worst error |
|---|---|---|---|
| All the new models and `spacetime` on one cluster | 13 | 264 | 1.7e-10 |
| Upgrades with large data, from 2bd36ceb and from 49cfcac6 | 4 each | 47 and 50 | 1.0e-9 |
| Gangs of 18; gangs of 17 with many anchors | 36; 26 | 60; 39 | 1.0e-9 |
| Outages | 6 | 13 | 7.9e-11 |
| 800,000 sites on 28 nodes, with the leader killed | 1 | 3 | 3.7e-11 |
| `scripts/test-upgrade`, from each of the two | | | 24 of 24 |

Nothing was changed about short evaluations passing a wide one, so that wait could still come on crowded cores. It was [bounded later](../decisions/lost-racks.md#a-wide-evaluation-behind-short-ones).

The searches against exact values found nothing over its bound on that build: 268 points on rings of over 16,384 sites (the worst at 0.48 of its bound), 960 small problems, and 192 flipped bits.
The same number of ring points gave way as with 49cfcac6. In passing, four points on a sphere of 25,000 sites took 8.3 core-seconds against 6.7 with 2bd36ceb: one run on crowded cores, not followed up.
