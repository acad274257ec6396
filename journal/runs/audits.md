# Earlier audits

> The runs of earlier audits, and what they found.

The newest comes first. Each is true of the commits that it names, and much that it calls open or uncovered has changed since. That of 740725f4 has [its own page](audit-of-740725f4.md).
All but the first thirteen were made before [the list of promises](../../tests/promise-list.md) was drawn up.

## With kept variances, screening and batches

The commits run from 2bcb97ee to ce1ec9f5. No run under faults lost a saved result or gave a wrong answer, but **one broke a rule.** Plain use found two wrong results in screening, which are mended.
Each seed was drawn at random and run once, on 32 cores with a load of 30 to 210. So no time here is a measurement.

With `--stored-sites`, the checker now also maps other values at the same sites, and submits near points together. The runs of 30 minutes came before that.

    python -m checker --seed S --minutes M --nodes N --zones Z --wide-sites 6000 --stored-sites 80000 --faults FAULTS
    python -m audit --seed 463326 --minutes 4 --nodes 5
    python -m audit.full_fit 689274 28 800000

| Faults | Commit | Nodes, zones | Seed | Exchanges | Saved | After a loss | Rules kept |
|---|---|---|---|---|---|---|---|
| 30 minutes of [the long list](#at-1ddaf8cd-and-926ff327) and `rolling_upgrade` | 2bcb97ee | 12, 3 | 413344 | 176,490 | 39,401 | 499 | 24 of 24 |
| the same, with no stored form | 2bcb97ee | 3, 3 | 779796 | 113,805 | 24,861 | 693 | **23 of 24** |
| 4 minutes, with churn, an upgrade and a hung disk; 3,000 wide sites | 2bcb97ee | 6, 3 | 439 | 21,864 | 5,086 | 161 | 24 of 24 |
| 5 minutes of `kill,kill_several,kill_in_repair,destroy_zone,churn,rolling_upgrade,pause,cut_leader` | 3b8d252e | 24, 4 | 605620 | 50,032 | 10,675 | 109 | 24 of 24 |
| `kill,kill_several,kill_in_repair,kill_all,zone_power_loss` | 3b8d252e | 24, 4 | 152594 | 29,075 | 5,212 | 57 | 24 of 24 |
| `kill,kill_several,kill_in_repair,destroy_zone` | ce1ec9f5 | 12, 3 | 708676 | 31,676 | 6,290 | 48 | 24 of 24 |
| the audit, which drew six kinds | 3b8d252e | 5 | 463326 | 15,115 | 1,584 | 28 | 20 of 20 |

**What broke** was `work_goes_on`, once. One of three nodes was wiped about every 9 s, at a load of 120. An all-double evaluation of 6,000 sites took 81 s and three losses, and the next of its fit stayed queued until the churn was over.
Both were then saved, and right. That looks like the known lack of checkpoints, but we did not trace it further. It has no case in `tests/bugs`.

**Found and mended,** each with a case in `tests/bugs/numbers`:

- A screening reported the log-likelihood of its mended values, -709 where the dataset's is -1,382, and its fit took that for the best.
- It diverged on 4 of 12 networks whose model was a little off, three times with no warning. Predictions were up to 187 standard errors from the sound values. After the fix, the worst of 45 fresh networks was 6.5.

| By separate scripts | Commit | Result |
|---|---|---|
| a fit of 800,000 sites on 28 nodes, with the leader killed at 33% of the first evaluation | 3b8d252e | converged in 2 evaluations, with its calm twin's bits; off the exact value by 7.0e-12 |
| the same (seed 850426) | ce1ec9f5 | converged in 3, with its twin's bits; off by 1.2e-11 |
| `fit_losses.py`, 6 faults (seed 943059) | 585ae58f | 124 saved, 16 after a loss, none broken |
| 42 odd models and values as the next hour's map, against a map from a factor | 2bcb97ee | 39 agreed within their bounds, and both refused 3 |
| batches whose first or second point was cancelled or invalid, or all of whose nodes were killed | 2bcb97ee | the other points ended, and agreed with the calm batch |
| a screening that lost one node, and all | 2bcb97ee | the calm file |
| uploads of 90 MB by the shell and Python, with a node killed or paused, all killed, or a bad row | 2bcb97ee | the same rows or answer, or the right refusal; no file was left |
| nearly the largest evaluation that four small nodes admit, by both methods, with one wiped for 1 s or 25 s | 585ae58f | all six had the calm log-likelihood, at the first attempt |
| eight fits that take turns for the memory of four nodes, for 200 s | cdec0984 | no evaluation took over 19 s from its submission |
| five nodes of 3b9f3e80 upgraded in turn, under evaluations (seed 4338) and maps (15298) of 82,000 sites | 2bcb97ee | none refused; each answer changed once, within its bounds. Seeds 15876 and 21828 had stopped at that change, by [a fault of the script](changed-tests.md#after-3b9f3e80) |
| `screen`, `map_only` and batches amid that upgrade | 2bcb97ee | answered or refused, never passed over. The new shell's `predict` fails through an old node, or while the old build computes |

**Two last runs, on a release build of 3b2dd228, did not end within their limit of 480 s.** Neither was repeated.

- The audit (seed 881594831, five nodes, three minutes) finished its faults and its record. Its judge had found 20 of 20 rules kept, and none broken, when it was stopped. It skipped `former_voters`, and planted faults were not confirmed.
- `search.py` (seed 526820120, four nodes, three minutes, multiscale on rings of up to 100,000 sites) printed only its seed. It gives no verdict, and we do not know whether the reference was slow or an evaluation hung.

**Not covered:** 30 minutes on the last commit, R's streamed uploads under faults, the sphere beyond the audit's one small fit, and maps of large panels under faults.

## With rolling upgrades, ordering by the gang and large panels

The commits run from 007a1d86 to 31924a3c. No run lost a saved result or gave a wrong answer, but **three broke a rule each.**
Each seed was drawn at random and run once, on 32 cores with a load of 30 to 265. So no time here is a measurement. [Losses at full size](../decisions/many-losses.md#the-runs) were timed elsewhere.

The checker now asks for `kronecker` and `bivariate`. Its large dataset comes in other parts for each fit, and half of those are anisotropic, so that faults meet orderings.

    I=kill,kill_several,kill_in_repair,destroy_zone,churn,rolling_upgrade
    python -m checker --seed S --nodes N --zones Z --wide-sites 6000 --stored-sites 80000 --faults FAULTS

| Faults | Commit | Nodes, zones | Seed | Exchanges | Saved | After a loss | Rules kept |
|---|---|---|---|---|---|---|---|
| 30 minutes of [the long list](#at-1ddaf8cd-and-926ff327), by the older checker | 007a1d86 | 12, 3 | 54959 | 401,845 | 88,020 | 531 | 24 of 24 |
| 30 minutes of [the long list](#at-1ddaf8cd-and-926ff327) and `rolling_upgrade`, with no stored form | c882ae0c | 3, 3 | 917690 | 216,339 | 54,978 | 615 | 24 of 24 |
| `$I,kill_all,pause,wipe` | 0c98813a | 12, 3 | 224456 | 48,432 | 10,213 | 175 | 24 of 24 |
| `kill,kill_in_repair` | b5684793 | 3, 3 | 233190 | 3,819 | 844 | 19 | 24 of 24 |
| `$I,zone_power_loss,pause,cut_leader` | b5684793 | 24, 4 | 587572 | 72,613 | 17,748 | 102 | **23 of 24** |
| `$I,kill_all` | 36e0a8e7 | 3, 3 | 972996 | 36,880 | 9,208 | 216 | **23 of 24** |
| `kill_in_repair,destroy_zone,kill_several` | ef073712 | 24, 4 | 194879 | 15,628 | 3,400 | 29 | **23 of 24** |
| `kill_in_repair,rolling_upgrade,destroy_zone` | 1a836624 | 3, 3 | 532501 | 10,146 | 2,259 | 20 | 24 of 24 |
| `destroy_zone,kill_in_repair,rolling_upgrade,terminate_some` | 31924a3c | 12, 3 | 16196 | 44,165 | 9,056 | 41 | 24 of 24 |

**What broke.** None of these has a case in `tests/bugs`.

- `never_hangs` (seed 194879), at a load of 265. For 70 s, 303 reads of ended evaluations got no answer within 30 s, and 544 reads were told that there was no quorum, while most writes took under 3 s.
  A result was read quickly at first, and then not at all. So we suspect results that have moved to pages: the leader unpacks a whole page for each read, two at a time, and retries may lengthen that queue. That is not proved.
- `nodes_return` (seed 587572). A node panicked on its way out after SIGTERM, since a thread that checked an upload's rows still waited on the runtime's timer (`node/src/datasets/rows.rs`). 291cfeb2 is meant to mend that.
- `work_goes_on` (seed 972996). An evaluation of 80,000 sites on three nodes lasted through 100 s of churn, and ended 9 s after it. That is the known lack of checkpoints.

| By searches and separate scripts | Commit | Result |
|---|---|---|
| a fit of 800,000 sites on rings (seed 756588) on 28 nodes, with the leader killed at 34% of the first evaluation | b5684793 | converged in 3 evaluations, with its calm twin's bits; off the exact values by 7.3e-13 and 4.2e-11 |
| the same (seed 544698) | ef073712 | converged in 5, with its twin's bits; off by 2.9e-12 and 9.9e-12. At a load of 265, a second node counted as lost though it lived |
| four nodes of ff42fc08, and of 007a1d86, killed amid work on 90,000 sites, and upgraded; a node wiped; old and new backups restored | 0c98813a, 1a836624 | everything was kept, and all the work ended |
| eight kinds of request, with maps, draws and regions, amid an upgrade by SIGKILL and one back by SIGTERM | 0c98813a | all 32 answers had their calm bits |
| a firewall that rejects calls between the leader and a minority of the voters, ten times each on 3 and 5 nodes | 0c98813a | the leader never changed |
| `fit_losses.py`, 12 faults (seed 629287) | 0c98813a | 272 saved, 29 after a loss, none broken |
| 57 odd models of 80,000 to 172,000 rows, with noise, replicates, stations, effects, maps and kills, against 007a1d86 | 0c98813a, b5684793 | 53 agreed. Both programs refused two, and took over 100 s on one. One was too large for the older |
| 40 odd models of 9,000 to 23,000 sites by the far field, against every entry at 007a1d86 | b5684793 | at most 0.05 of the sum of the bounds |
| 316 extreme small panels that asked for `kronecker`, against `kalman` | cb23db3b, b5684793 | both answered 177, of which 42 were maps. None was over its bounds |
| `search.py`, 1,152 problems (seed 833331), and 192 on rings (seed 783882) | b5684793 | none over its bound; 20 on rings were cancelled |
| `search.py`, 4,380 problems and 655 on rings; `full_size.py`, 13 cases; over 1,700 panels, all against exact values | 36e0a8e7 to 31924a3c | none over its bound; about 30 were cancelled. Three global panels with an outage of 100 stations were refused |
| `combinations`, 127 cases (seed 443850947) | b5684793 | none wrong |

Plain use found that two pollutants whose units are a billion apart cannot be fitted, which is a known issue.
The audit's first run (seed 443838) stopped at `rolling_upgrade`, by a bug in the audit itself, which is mended. Its second was stopped before it had a verdict.

**Not covered:** a second release that really differs, maps of large panels under faults, and panels of over 2,000 stations under faults.

## With parts, shards and panels

The commits run from 8950bf0a to e3556cff. No run under faults lost a saved result or gave a wrong answer. Plain use found wrong numbers in periods and folders, which are mended.
Each seed was drawn at random and run once, on 32 cores with a load of 30 to 150. So no time here is a measurement.

The checker has a client that sends parts through different nodes and deletes what shares them, one for `network` and `separable`, and the rule `right_content`. The audit fits a network with two nuggets.

    G=destroy_zone,zone_power_loss,kill_several,kill_in_repair,kill,pause,wipe,old_disk,torn,kill_all,split,full_disk,blackout_and_wipe,retire,any_old_disk,terminate_some
    F=destroy_zone,zone_power_loss,isolate_zone,kill_several,kill_in_repair,churn,kill,leave,pause,wipe,old_disk,torn,kill_all,split,amnesia,full_disk,blackout_and_wipe,roll_back,retire,terminate_some,rolling_restart,any_old_disk,former_voters,recover,hung_disk
    python -m checker --seed S --minutes M --nodes N --zones 3 --wide-sites 6000 --faults $F --stored-sites 80000
    python -m audit --seed S --minutes 5 --nodes 5
    python fit_losses.py --seed S --minutes 4 --nodes 6 --out FOLDER

| Run | Commit | Nodes | Seed | Exchanges | Saved | After a loss | Parts | Rules kept |
|---|---|---|---|---|---|---|---|---|
| the older checker, 5 minutes, no stored form | 8950bf0a | 3 | 972330 | 23,935 | 5,842 | 229 | | 23 of 23 |
| checker, 6 minutes of `G` | 8950bf0a | 12 | 383029 | 48,590 | 10,234 | 133 | 331 | 24 of 24 |
| audit, 15 kinds of fault | 1ad64721 | 5 | 21271 | 29,642 | 3,945 | 34 | | 20 of 20 |
| `fit_losses.py`, 9 faults | 53f2387d | 6 | 870911 | | 212 | 22 | | all |
| checker, 5 minutes | 53f2387d | 3 | 883268 | 43,046 | 11,339 | 63 | 549 | 24 of 24 |
| checker, 4 minutes, side by side with the next | e3556cff | 3 | 379519 | 48,597 | 13,476 | 52 | 713 | 24 of 24 |
| checker, 4 minutes | e3556cff | 12 | 878641 | 90,979 | 19,840 | 47 | 723 | 24 of 24 |

So short a run draws only some of its list of faults, and the last two lost no zone. One of the audit's 14 corners failed, since it still expected `--out a.tif` to be refused. It now asks that of `a.nc`, and holds a GeoTIFF to appearing whole.

| By searches and separate scripts | Commit | Result |
|---|---|---|
| a fit of 800,000 sites on rings (seed 976274), sent in six parts, on 28 nodes, with the leader killed at 34% of the first evaluation | 0e8e8035 | converged in 2 evaluations, with its calm twin's bits; off the exact values by 2.8e-11 and 5.1e-11 |
| four nodes of ff42fc08, and of 9ca1d6ed, killed amid fits of 90,000 sites, and upgraded; an old dataset used as a part and deleted during a backup; a node wiped; old and new backups restored | 8950bf0a | everything was kept, and all the work ended |
| `search.py`, 1,536 problems (seed 2631018205), and 96 on rings | 8950bf0a, 10de35cc | none over its bound |
| `combinations`, 57 cases (seed 552689475) | 8950bf0a | no wrong number. Case 28 is refused for a time of 99 among its new sites, as at 9ca1d6ed |
| `full_size.py`, 8 cases of 130,000 sites | 1ad64721 | worst error 7.0e-11 |
| `bench/paths.py` against ff42fc08 on eight surfaces, with gradients (seed 367655) | 1ad64721 | all 64 answers agree |
| 76 odd models and layouts of 9,000 to 23,000 sites by the far field, against every entry at 9ca1d6ed | 10de35cc | at most 0.08 of the sum of the bounds |
| 732 extreme small panels against long double, with new sites and left-out rows | 8950bf0a, 53f2387d | log-likelihoods at most 0.07 of their bounds |
| 81 panels of two stations and 30,000 or 100,000 times, most with next to no nugget | e67dc312 | 33 were right to 2e-15, and **48 were refused** |
| about 115 extreme gradients, against long double | 53f2387d | one over its bound |

These were repeated at e3556cff. The fit of 800,000 sites (seed 169381) again had its twin's bits, and was off by at most 1.3e-10. The upgrade from ff42fc08 kept everything.
Of 35 odd models, 34 agreed, and one was given up after 70 s on both programs. Of 954 panels, one more had left-out rows without a prediction, as below.

**Found and mended:**

- `--period` dropped an end where the data's times were only nearly even, as yearly dates are. A mean of 20 came out as 25.
- In a folder, one file's `1.5` made another's `1,234` a thousand. A `z` that the first file lacked was dropped.
- A station listed at a longitude of 357.123 in place of -2.877 was a new site, and so lost its level and its drift.

**Found and open,** each with a case in `tests/bugs/numbers`:

- With huge effects and a range of 127 widths, a gradient is off by 9.4e-5 standard errors under a bound of 4.1e-5. Before b31bc642 it was off by 340.
- A panel with a condition of 1e12 and no mean leaves every row without a prediction, and blames a coefficient.

A folder's rows of units were passed over, so files in different units were joined without a word. b19648e4 refuses them. A further check, at 4a54b138, found that it ignored case, and so joined `mW` with `MW`; that is mended too.
There the checker kept 24 of 24 rules in two minutes of zones' faults, on 3 nodes (seed 854500102) and on 9 (seed 228664969).

**Not covered:** parts in the audit's backups, more than 20 parts, the hour after which an upload lapses, and periods, polygons and folders under faults. Few networks met a loss, since each takes milliseconds.
These searches missed the two faults in a panel's running sums that the reading of its proofs found: no time range here was long enough, nor any term faint enough.

## At 9049ab5e

The repeat after the fixes of the next section, side by side on 32 cores that did little else. Each seed was drawn at random and run once. No run lost a saved result or gave a wrong answer.

    F=churn,destroy_zone,destroy_zone_as_voters_move,destroy_zones_in_turn,zone_power_loss,isolate_zone,kill_several,kill_in_repair
    python -m checker --seed S --nodes N --zones 3 --wide-sites 6000 --faults $F
    python -m audit --seed S --minutes 4 --nodes 5

| Run | Nodes | Seed | Exchanges | Saved | After a loss | Zones lost | Rules kept |
|---|---|---|---|---|---|---|---|
| checker, each of those faults once | 3 | 234663 | 55,317 | 15,067 | 210 | 7 | 23 of 23 |
| the same | 12 | 935910 | 95,530 | 21,109 | 196 | 7 | 23 of 23 |
| audit, 7 kinds of fault | 5 | 815767 | 22,695 | 2,229 | 41 | | **19 of 20** as run; 20 of 20 with one rule replaced |

The audit's `never_changes` complained 1,809 times, and the rule was wrong. Since 9aed79fe the list of fits has `created`, as api.md says, and a single fit does not. No complaint had any other difference.
The rule now holds `name` and `created` against earlier lists, and the rest as before. The same record keeps it, and it finds a planted change of a file, a date and a log-likelihood.

`work_goes_on` held here because the machine was quiet. What broke it under load is unchanged, and is a known issue.

Of the scripts below, those for the upgrade, the operator's commands and the tables were repeated, with no deletion beforehand. Nothing was lost. Their findings are mended, except that two voters still wait for `cholla recover`.
The runs of 30 minutes and the fit of 800,000 sites were not repeated.

## At 1ddaf8cd and 926ff327

The first check since keys, zones, seals and the repair of any number of losses. No run lost a saved result or gave a wrong answer.
**On three nodes, steady replacement broke `work_goes_on` at both commits.** Each seed was drawn at random and run once, on 32 cores with a load of 30 to 280. So no time here is a measurement.

    F=destroy_zone,destroy_zone_as_voters_move,destroy_zones_in_turn,zone_power_loss,isolate_zone,kill_several,kill_in_repair,churn,kill,leave,pause,stutter,wipe,old_disk,torn,kill_all,mute,split,cut_leader,amnesia,full_disk,blackout_and_wipe,storm,roll_back,late_count,retire,retire_in_outage,terminate_some,rolling_restart,any_old_disk,former_voters,recover,hung_disk
    python -m checker --seed S --minutes 30 --nodes N --zones 3 --wide-sites 6000 --faults $F
    python -m audit --seed S --minutes 8 --nodes 5
    python -m checker --seed S --nodes 3 --zones 3 --wide-sites 6000 --faults churn,terminate_some,kill_all,pause,storm

| Run | Commit | Nodes | Seed | Exchanges | Saved | After a loss | Zones lost | Rules kept |
|---|---|---|---|---|---|---|---|---|
| checker, 30 minutes | 1ddaf8cd | 3 | 281726 | 197,625 | 51,948 | 667 | 12 | **20 of 23** |
| checker, 30 minutes | 1ddaf8cd | 12 | 665073 | 247,434 | 56,921 | 570 | 11 | 23 of 23 |
| checker, 30 minutes | 9ca1d6ed | 3 | 488043 | 212,797 | 60,553 | 694 | | **20 of 23** ([why](../bugs/ready-before-its-vote.md)) |
| checker, 30 minutes | 9ca1d6ed | 12 | 101752 | 404,120 | 92,186 | 431 | | 23 of 23 |
| checker, 30 minutes | e67dc312 | 3 | 110243 | 256,549 | 71,112 | 496 | | 23 of 23 |
| audit, 8 kinds of fault | 1ddaf8cd | 5 | 123402 | 34,571 | 2,418 | 33 | | 20 of 20 |
| checker, five faults | 926ff327 | 3 | 802176 | 12,190 | 2,795 | 136 | | **22 of 23** |

The two long records were judged rule by rule, side by side, since `keeps_serving` took too long. It now tests its cheaper condition first.

**What broke.** At 1ddaf8cd three evaluations were refused as `unavailable` after many restarts, which broke `survives_losses` and `deserved_error`. A restart shunned two of the three nodes, and a gang of one cannot be repaired.
5f3eab1f mended that. Five evaluations, and four at 926ff327, did not end within a minute while a node was replaced every five seconds. At 926ff327 a gang of two lost half its work before it had made up for the last loss,
and ended once the replacement stopped. Nothing keeps a lost node's finished tiles, so that happens whenever a share takes longer than the time between deaths. The rule was left as it is.

The audit now has random effects, logarithms and tables. It demands that no old token opens a restored cluster, and reads each account there through a token that inherits it.
Its run noted the four restored backups under a wrong name, so two rules passed over them. The record was judged again with the right names, and those rules held.

| By separate scripts, at 1ddaf8cd but for the first | Result |
|---|---|
| a fit of 800,000 sites (seed 432589) under `cholla up --nodes 28 --threads 1` at 926ff327, with the leader killed at 30% of the first evaluation | converged in 4 evaluations; the harmed one had its calm twin's bits |
| an upgrade of 7 nodes from ff42fc08 with two fits and five evaluations unfinished, and then a zone killed | everything was kept, and all the work ended |
| four slow uploads beside steady deletions, three with the leader paused | each had three copies or more |
| `init`, `key`, `restore` and `recover`; as an ordinary user, zones given by a rolling restart, and a zone that leaves | nothing was lost |
| 60 extreme models with effects and logarithms (seed 179035), against long double | worst error 1.8e-11 |
| five such models in one fit, on 3,000 and 82,000 sites, against the same levels as covariates | worst difference 1.8e-10 |
| a gradient, whole sites left out, and a map with draws, each through two kills and a pause; 47 maps with kills at random moments | their twins' bits |

Those scripts also found these at 1ddaf8cd:

- Stop one node of three for 25 s, wipe a second, and start both: the cluster waits for `cholla recover`. So does `cholla up --nodes 2` with one folder gone, which did not say why. ff42fc08 went on by itself in both.
- No file was swept before a cluster's first deletion.
- The first step of founding failed if `/etc/cholla` did not exist.
- Between semicolons, `1.234` beside `987` was read as a fraction, in silence.

**Not tried:** separate machines; the long runs on a later commit; the checker on 24 nodes, on stored datasets, or without named zones; the checker's other faults; `audit.corners`, `flips` and `stalls`;
systemd itself, Slurm and Kubernetes; Python, R and rasters.

## At 88c540f8

Someone who wrote none of the program held commit 88c540f8 against [the 87 promises](../../tests/promise-list.md): **34 were broken and 53 kept.** No run lost a saved result or gave a wrong answer.
Since 1f16711, P31 and P43 had become kept. The verdicts of P10, P11, P16, P37, P71 and P74 were carried over.

Other testers had found bugs that were not yet known issues. [The next audit](audit-of-740725f4.md#what-the-last-audit-listed-as-new) lists them.

Each seed was drawn at random and run once, on 12 cores of a machine with a load of up to about 90.

| Tool | Nodes | Faults | Seed | Exchanges | Saved | After a loss | Rules kept |
|---|---|---|---|---|---|---|---|
| checker | 3 | 41 kinds, in 18 minutes | 676416 | 75,021 | 17,812 | 740 | 23 of 23 |
| checker | 7 | 36 kinds, in 18 minutes | 881696 | 71,759 | 15,992 | 1,049 | 23 of 23 |
| checker | 7 | 9: former voters, old disks, and three nodes gone for good | 536196 | 21,924 | 5,071 | 129 | 23 of 23 |
| checker | 7 | 8 kinds that the long run on seven did not reach | 939110 | 20,928 | 4,981 | 33 | 23 of 23 |
| audit | 3 | 11 kinds, in 10 minutes | 903529 | 27,864 | 2,201 | 54 | 19 of 19 |
| audit | 7 of 700 MiB | 10 kinds, in 10 minutes | 523504 | 32,554 | 1,736 | 207 | 19 of 19 |

| Check | Seed | Result |
|---|---|---|
| the 111 cases of 04f2766, as first written | | 109 right. Two could not be set up: one never took its second pass, and one was too slow to tell. Their copies in `tests/bugs` were right |
| the 255 newer cases in `tests/bugs`, 19 of them added since 1f16711 | | 214 right. Of the 41 open ones, 40 showed their bugs |
| `audit.corners` | 560742 | 14 of 14, with 360 flipped bits |
| `audit.flips` | 441733 | 800 flips in 100 evaluations: 39 were tried again, and all were right |
| `audit.stalls` | 514184 | all 17 stalled or queued evaluations said what they waited for, and so did a fit |
| 28 files of the project's tests | | 502 passed, and 5 failed as expected |

## At 1f16711

Someone who wrote none of the program held commit 1f16711 against [the 87 promises](../../tests/promise-list.md): **36 were broken and 51 kept.** No run lost a saved result or gave a wrong answer.
The broken rows were P6, P9, P11, P12, P15, P16, P19, P21 to P24, P31, P37, P39, P40, P42 to P48, P51, P53, P54, P57, P58, P62, P66, P67, P69, P74, P75, P80, P83 and P84.

Other testers had found bugs that were not yet known issues. By 88c540f8 each was mended or a known issue.

Each seed was drawn at random and run once, on 12 cores of a machine with a load of up to about 80.

| Tool | Nodes | Faults | Seed | Exchanges | Saved | After a loss | Rules kept |
|---|---|---|---|---|---|---|---|
| checker | 3 | 61 of 44 kinds, in 30 minutes | 891744 | 137,223 | 34,796 | 1,556 | 23 of 23 |
| checker | 7 | 61 of 47 kinds, in 30 minutes | 343176 | 168,098 | 39,829 | 2,766 | 23 of 23 |
| checker | 7 | 9: former voters, old disks, and three nodes gone for good | 252434 | 27,185 | 6,374 | 111 | 23 of 23 |
| audit | 3 | 17 of 11 kinds, in 13 minutes | 795692 | 43,691 | 4,210 | 99 | 19 of 19 |
| audit | 7 of 700 MiB | 19 kinds, in 15 minutes | 781289 | 59,491 | 4,122 | 190 | 19 of 19 |
| audit | 7 | 10 kinds that the last had not reached, in 7 minutes | 357604 | 33,479 | 2,604 | 53 | 19 of 19 |

| Check | Seed | Result |
|---|---|---|
| all 346 cases in `tests/bugs` | | 311 right. The 35 open ones showed their bugs |
| `audit.corners` | 961089 | 14 of 14, with 360 flipped bits |
| `audit.flips` | 900329 | 800 flips in 100 evaluations: 38 were tried again, and all were right |
| `audit.stalls` | 466637 | all 17 stalled or queued evaluations said what they waited for, and so did a fit |
| `audit.fan_out`, 36 nodes, a budget of 12 MiB | 911685 | 8 evaluations, four of them at once while a node was killed. None passed the budget |
| pauses under a quota of `seconds`, on 5 nodes, by a separate script | 592355 | 23 pauses of one node, and 6 of a majority for up to 35 s. All 442 evaluations, maps and fits ended within 2e-8 of their log-likelihood without faults. 127 had met a pause |
| a fit of 800,000 sites of the medium case, on one node with 8 threads and `--memory 8GiB` | 532064 | It converged, after three points were refused as `too_large`. The node's peak was 8,122 of 8,192 MiB. An [earlier commit](separate-machines.md#one-machine) had passed the limit |
| 26 files of the project's tests | | 487 passed, and 5 failed as expected |

## At d533f34

Someone who wrote none of the program held commit d533f34 against [the 87 promises](../../tests/promise-list.md): **36 were broken and 51 kept.** No run lost a saved result or gave a wrong answer.
The broken rows were P5, P6, P9, P11, P12, P15 to P17, P19, P21 to P24, P31, P37, P39, P40, P42 to P48, P53, P54, P57, P58, P62, P67, P69, P74, P75, P80, P83 and P84.

All 22 open cases showed their bugs. Eleven more kinds of bug were not yet known issues: a mirrored map, misread cells of rasters, Parquet's durations, `scale()`, a lost coordinate system, a pause that was charged to a quota,
work that an upgrade failed, a map that an outage failed, quick changes of address, refused bands, and a stalled fit that said nothing. The audit found the last, and other testers the rest.

Each seed was drawn at random and run once, on 12 cores of a machine with a load of 100 to 230.

| Tool | Nodes | Faults | Seed | Exchanges | Saved | After a loss | Rules kept |
|---|---|---|---|---|---|---|---|
| checker | 3 | 63 of 44 kinds, in 30 minutes | 505160 | 115,272 | 26,783 | 3,057 | 23 of 23 |
| checker | 7 | 63 of 47 kinds, in 30 minutes | 225785 | 125,048 | 28,174 | 925 | 23 of 23 |
| checker | 7 | 9: former voters, old disks, and three nodes gone for good | 545511 | 22,989 | 5,237 | 118 | 23 of 23 |
| audit | 3 | 12 of 11 kinds, in 13 minutes | 613796 | 40,407 | 3,191 | 75 | 19 of 19 |
| audit | 7 of 700 MiB | 15 of 11 kinds, in 13 minutes | 648194 | 49,191 | 2,793 | 32 | 19 of 19 |

| Check | Seeds | Result |
|---|---|---|
| the 111 cases of 04f2766, as first written | | 109 right. Two could not be set up, and their copies in `tests/bugs` were right, as were 182 newer cases |
| `audit.corners`; `audit.flips`; `audit.stalls` | 944682; 456375; 931126 | 14 of 14; 800 flips and no wrong answer; all 17 evaluations said what they waited for, and a fit did not |
| `audit.fan_out`, on 36, 24 and 6 nodes | 910977, 513994, 415211 | 20 evaluations kept their budgets. Two were refused as `too_large`, and three for a budget of 3 MiB |
| the same, beside all the long runs | 265989, 526993 | **No pass: both ended on `unavailable`, with no fault.** Some 45 nodes shared 12 cores, which is the likely cause |
| casts, by a separate program on the `tile` library | 955794, 894592, 405721, 213112, 993118 | 493 million entries, most of them at or beside a tie, on five kernel sets: none was rounded wrongly. All 60,000 widenings and second casts were refused |
| nine files of the project's tests | | 61 passed |

A tile of the factor may be kept in single, and a reader's half is then rounded from that single. The audit counted that as one cast, since the single is the factor.

## At 88ac407

Someone who wrote none of the program held commit 88ac407 against [the 87 promises](../../tests/promise-list.md): **30 are broken, 54 kept and 3 not checked.**
In the runs, every node was its own process, with its own network namespace and disk.
[The checker](../../tests/checker/README.md) and [the audit](../../tests/audit/README.md) recorded what clients sent and got back while nodes failed, and judged the record.

### What is broken

The runs found none of these bugs, which came from other searches and from cases written for them.

These were [known issues](../../README.md#known-issues) at that commit:

| Rows | What | Is the user told? |
|---|---|---|
| P44 to P47, P58 | **a node that is its own only seed answers from an old disk,** and what it acknowledges is lost | no |
| P39, P42, P45 to P47, P58 | **an empty node joins a backup that is tried out at a seed's address,** and denies saved results | no |
| P53, P62 | a restore revives a token that was revoked after the backup | no |
| P83, P84 | Python fits some invalid cells, and takes some converted axes for km | no |
| P12 | one evaluation's information on a large, weak field can put a standard error a fifth off | no |
| P11 | some flipped bits are not caught | no |
| P21 | under `spacetime`, R's `anova` can miss a plain effect of the day | not always |
| P75, P80 | a restart with a clock that is ahead makes a reported time too long | no |
| P40 | a cluster that is stopped slowly, node by node, with SIGTERM needs its last two voters | yes |
| P15, P16, P19 | a fit can end on the bound of the ratio, or unconverged on a strong trend | yes |
| P23, P24 | leave-one-out gives `inf` for a huge variance | yes |
| P6, P9, P67 | refusals: a mean with too few sound rows, smooth draws with next to no nugget, a loop of 1,000 fits | yes |
| P74 | one analyst went unanswered on 512 machines, which is unexplained | |

Testers of the latest fixes found the first ten of these, and the audit the last. It ran a script for each on 88ac407, and each showed its bug. *New* means that 4f559c5 did not have it.

| Rows | What | Is the user told? |
|---|---|---|
| P83 | *New:* **Python drops the zeros of a layer that is added to a file's bands,** if those have a nodata of 0. If they have a scale, it refuses the layer | only by the count of empty cells |
| P22, P83 | *New:* **R swaps the coordinates of new sites** for `coords = ~ . - value - y + y` | no |
| P83 | *New:* a monthly mean from a file of over 50 million cells has its invalid cells fitted, where it was refused | no |
| P53 | *New:* **abandoned machines halt the restored cluster that is in use,** if their seeds now lead to it. They then deny saved results | with harmful advice |
| P48 | **a second cluster never halts,** if the first was restored at any seed but the lowest and its seeds have no vote | no |
| P39, P40, P54 | *New:* a cluster of three stays down if a seed returns under a second address of its machine, also after an upgrade | with wrong advice |
| P40 | with its own name at 127.0.1.1, a node can keep a cluster from being founded | with wrong advice |
| P80 | *New:* `saved_twice` is false for about 0.1 s after an upload | |
| P26 | Python fails on labels with a `MultiIndex` beside sites with a text index | by a foreign exception |
| P15 | a `nested,spacetime` fit says `converged` at a bound of a range, [far below its maximum](#the-newest-fix) | only of the bound |

A tester of later commits found more forms of the first four, in the same rows. By those reports some are in 88ac407 too: a band taken from its dataset, for one, has its nodata fitted. The audit did not run them.

### The runs at 88ac407

Each seed was drawn at random and run once, and every run is listed. The machine had 32 cores and a load of up to about 100, so no time here says anything about speed.

| Tool | Nodes | Faults | Seed | Exchanges | Saved | After a loss | Rules kept |
|---|---|---|---|---|---|---|---|
| checker | 3 | of membership, old disks, a hung disk, a slow link, a blackout with a wiped disk | 806057 | 24,522 | 6,035 | 72 | 23 of 23 |
| checker | 7 | of membership, old disks, a hung disk, two nodes killed | 308572 | 32,931 | 7,503 | 85 | 23 of 23 |
| audit | 3 | a full disk, damaged files, all nodes killed | 566717 | 5,095 | 592 | 25 | **no verdict: the tool crashed** |
| audit | 7 of 700 MiB | a retirement, a blackout, an old disk; a peak of 494 MiB | 644265 | 8,836 | 505 | 4 | 19 of 19 |

**The third run is no pass.** The tool was copying a node's folder when the node, rightly, erased a deleted dataset: it seems that the tool does not wait for its signal to stop the node.
So nothing was read back at the end, and no backup was restored. The judge found nothing under 18 rules in the record up to then. Under `never_vanishes` it missed the last reading,
and had no other complaint. The run was not repeated.

`audit.corners`, with seed 590322, kept 14 of 14. After 360 flipped bits, 10 of 60 evaluations were tried again, and all 60 were right.

### The newest fix

88ac407 [lowers the bound on the first range](../bugs/least-range-in-spacetime.md) of `nested,spacetime` fits. The audit made 67 such fits with and without it, of up to 560 rows. They had
extreme durations, steps and units, one or two times, fixed parameters, anisotropy, REML, intervals and tests. Five ended higher, none lower, and the same inputs were refused. But the fix is incomplete:

- If the lasting field is given as the first, `range2` stops at its own bound. On the data of the fix's test, that is 20 below the likelihood at a shorter one.
- On the same data, with only the nugget and the smoothnesses fixed, the fit stops at the new bound, 0.34 below a known point. It had been 17 below.

A first range far below the spacing is now not always on a bound, and can then come without a warning.

### Evidence from other commits

Others made these runs, and the audit only read their output. Fixes have landed since each.

| Commit | Check | Result |
|---|---|---|
| 0db62bb, which lacks only the newest fix | the project's tests | None failed. In Rust 522 passed. In `tests/bugs` 276 passed, and the 13 open cases showed their bugs. Of the rest 967 passed, 3 failed as expected and 3 were skipped |
| a65a583 | an hour's search among combinations, seed 517595363 | One case of 3,611 was wrong. It is the bug of the newest fix |
| a65a583 | 1,145 drawn fits | One, of a strong trend, did not converge and said so. No other was faulted. That tester's own cases showed three bugs, which are mended |
| a65a583 | the sizes of tests, in 11 designs of 400 draws | A true hypothesis was rejected 3 to 32 times, where 20 is 5%. Two designs reached 30 and 32 |
| 4f559c5 | [the checker for 30 minutes, and the 111 original cases](#at-4f559c5) | 23 of 23 rules kept, on three nodes and on seven. 109 cases were right, and two could not be set up |
| 4f559c5 | `bench/institute.py`: twelve analysts, 52,000 to 148,000 sites, 16 nodes of which one was killed; seeds 71148, 64500 and 49911 | All evaluations and fits ended, and none was refused. None was wrong of the 328 evaluations (of 586) and 37 fits (of 42) that had a second opinion. The slowest fit took 959 s |
| before 88ac407 | their fits on 100 nodes, seed 75541, twice, on a crowded machine | **No pass: both were stopped before their end.** The first ran for 25 minutes, unobserved. The second ran for 7, and then had three fits unfinished: two were advancing on slow paths, and one waited for a gang |

### Not covered at 88ac407

- **Any later commit,** including those that are meant to mend the bugs in the second table.
- **Scale:** at this commit, more than seven nodes or 30,000 sites, and separate machines (P71, P74). Nothing here shows that a dozen analysts' fits end on 100 nodes. Above 20,000 sites an answer is held only against its twin.
- **Long runs since the ledger last changed.** Its rules for joining, halting and late copies of a call are newer than the runs of 30 minutes.
- A last reading after a full disk or damaged files, since only the run that crashed had those faults.
- The audit's runs ended before they reached `wipe`, `pause`, `kill`, `kill_two` and `isolate`. No run cut links, or paused a node for longer than it took to copy or damage its disk.
- Casts by themselves (P10); what a stalled evaluation says (P43); how much is redone after a loss; the eight restarts for cut links; 100,000 keys; uploads of 4 GiB. `audit.flips` was not run.
- TLS, R, the readers of files, the page, Slurm and systemd met only cases and the project's tests.
- Gangs of unlike CPUs.
- Some of the faults [found nothing even on a program that had their bugs](#whether-the-tools-find-the-known-bugs), so passing them says little.

## At 4f559c5

Someone who wrote none of the program drew each seed at random and ran it once, at a load of up to 140 on 32 cores.

| Tool | Nodes | Faults | Seed | Exchanges | Saved | After a loss | Rules kept |
|---|---|---|---|---|---|---|---|
| checker | 3 | 32 kinds, for 30 minutes | 235552 | 84,874 | 18,508 | 531 | 23 of 23 |
| checker | 7 | the same | 454442 | 105,413 | 23,167 | 425 | 23 of 23 |

The default draw has no `first_disk`, and may not reach all its kinds in that time. So these were named, with 4,000 sites on three nodes and 6,000 on seven:

    F=first_disk,retire,retire_in_outage,terminate_some,rolling_restart,any_old_disk,former_voters,recover,leave,wipe,old_disk,torn,pause,kill,kill_two,kill_all
    F=$F,lone_survivor,isolate,split,amnesia,time_warp,cut_links,cut_leader,full_disk,power_loss,blackout_and_wipe,blackout_and_replace,roll_back,no_witness,hung_disk,storm,slow_link
    python -m checker --seed SEED --nodes N --wide-sites S --grow --minutes 30 --faults $F

Both runs grew from one node, and met its first disk, other old disks, retirements of sets and rolling restarts. They met three recoveries and two. `former_voters` is skipped on three nodes.
**In the rolling restarts, 7 of 13 SIGTERMs gave up** after their 20 s, each with runs still to finish. That is documented, and counts as a loss.

Of the 111 cases that were found at 04f2766, run once as they were first written, 109 were right and none showed its bug. Two could not be set up:

| Case | Why | Its copy in `tests/bugs` |
|---|---|---|
| `a_second_pass_*` | The first attempt now passes | was right, and reached the second pass |
| `deleted_datasets_*` | The busy machine made too few rounds in its time | was right after 30,000 rounds, at 65 of 128 MiB |

[The changed tests and promises](changed-tests.md) were judged too.

## At 6f5ab10

Someone who wrote none of the program found 31 rows broken, 53 kept and 3 not checked. Each seed was drawn at random and run once, at a load of about 100 on 32 cores.

| Tool | Nodes | Faults | Seed | Exchanges | Saved | After a loss | Rules kept |
|---|---|---|---|---|---|---|---|
| checker | 3 | of membership, old disks, a hung disk, a slow link, a blackout with a wiped disk | 393680 | 29,012 | 7,277 | 68 | 23 of 23 |
| checker | 7 | of membership, old disks, a hung disk, two nodes killed | 879395 | 31,802 | 7,152 | 76 | 23 of 23 |
| audit | 3 | a retirement, damaged files, a wiped disk, a full disk | 648403 | 11,944 | 1,076 | 15 | 19 of 19 |
| audit | 7 of 700 MiB | a retirement, one and two nodes killed, an old disk, a node cut off; a peak of 460 MiB | 494958 | 14,766 | 981 | 10 | 19 of 19 |

The audit's runs ended before they reached `pause`, `kill_all` and `blackout`. The corners kept 14 of 14 with seeds 812806 and 129713.
Of the 205 cases in `tests/bugs`, 204 were run: the 195 mended ones were right, and eight of the nine open ones showed their bugs.
**The ninth passed for a wrong reason:** a fit of a strong trend said `converged` 0.003 below a known point. The change behind that was [undone](../bugs/bent-ridge.md) in 491a768.

The runs found none of the bugs that broke rows. Those were the known issues of the time, and these, which testers of the latest fixes had found:

| What | Rows |
|---|---|
| an emptied node joined a restored copy at a retired seed's address, and denied saved results | P39, P42, P45 to P47, P58 |
| after a recovery, `saved_twice` counted the disks that were given up; one more loss then lost 18 of 60 files | P44, P45, P80 |
| with a lost seed's name gone, a recovery did not hear a survivor, emptied seeds stayed out, or no cluster was founded | P39, P40, P55 |
| coordinates with units were scaled wrongly, in silence | P84 |
| tries of an upload under one key ended each other, or held 24 times the quota | P57, P67 |
| under `spacetime`, R's `anova` missed a plain effect of the day | P21 |
| the clients refused sound formulas, labels and files | P26, P83 |

## At b036878

A tester who wrote none of the program ran each seed once, at a load of 100 to 130 on 32 cores. With the tester's own cases, 17 rows were broken, 48 kept and 22 not checked.
That leaves out the known issues of the time, and what other testers found.

| Run | Tool | Nodes | Faults | Seed | Exchanges | Saved | After a loss | Rules kept |
|---|---|---|---|---|---|---|---|---|
| 1 | checker | 3 | all kinds, for 30 minutes | 514859 | 143,087 | 40,998 | 1,933 | **20 of 23**: (a) |
| 2 | checker | 7 | all kinds, for 30 minutes | 935258 | 163,720 | 42,480 | 1,483 | 23 of 23, but see (b) |
| 3 | audit | 3 | 5; it did not reach the damaged files | 621098 | 12,079 | 1,088 | 8 | 19 of 19 |
| 4 | audit | 7 of 700 MiB | 7; it did not reach the blackout | 380335 | 14,308 | 1,043 | 10 | 19 of 19 |
| 5 | corners | | 360 flipped bits | 116659 | | | | 14 of 14 |

- (a) **96 acknowledged files were on no disk.** Within 46 s one node retired and came back empty, a second came back on an old disk, and the third was wiped. The repair of copies, which was slow, had not ended.
  That broke `deserved_error`, `all_work_ends` and `nodes_return`. The run was stopped before its last reading, as its clients spent minutes on each lost file, so its `never_vanishes` says little.
- (b) **All seven SIGTERMs of the last rolling restart gave up,** waiting for copies. No rule counts that.

Scripts that are not kept here made these:

| What | Seeds | Counts | Result |
|---|---|---|---|
| evaluations of 300 to 82,000 sites, with a member killed, wiped, paused or terminated | 4101, 4102, 4103 | 512, of which 364 met a loss | all had their twins' bits |
| loans, maps, keys, cancellations and accounts, among lost nodes and failing disks | 5202, 5203, 5204 | 112,845 calls, 262 faults | nothing was found |
| the same | 5201 | 13,763 calls, 34 faults | **it stopped without a quorum.** The script restarted a voter 4 s after another had gone for good, which is the documented wait |
| fits of 20,500 sites, with a node lost | 6301 | 11 | all equalled their twins |

Cases written for them showed these [bugs](bugs-since-04f2766.md):

| What | Rows |
|---|---|
| among nodes of unlike memory, one loss failed a fit for good | P17, P31 |
| a voter whose disk hung was never replaced | P40, P49, P80 |
| two suspended voters brought an old ledger back | P44 to P48, P58 |
| a moment of a wrong clock made every later report say 0 s | P75, P80 |
| three cut links of one node refused evaluations | P34 |
| one failed read was blamed on the data | P31, P77 |
| handing over copies took quadratic time, which led to (a) and (b) | P27, P42, P45, P46, P49 |
| while the leader's disk hung, no node could read older results | P38, P46 |

## From ea96d35 to 73b7d1f

The runs are of four commits. **A** is ea96d35, **B** is 5e41a1e and **C** is 49c7b48, while fixes were still landing. **D** is 73b7d1f, after them.
Each seed was drawn at random and run once, at a load of up to 300 on 32 cores.

At D, 13 rows were broken, 71 kept and 3 not checked. The broken ones were P6, P12, P15, P16, P19, P21, P25, P44, P45, P47, P53, P58 and P83.
The runs at D found none of those bugs, which came from other searches. A later run of the corners, at a3ae61e with seed 129713, [broke P11](../bugs/flipped-bit-in-a-node.md).

| Run | Commit | Tool | Nodes | Faults | Seed | Exchanges | Saved | After a loss | Rules kept |
|---|---|---|---|---|---|---|---|---|---|
| 1 | A | checker | 3 | all kinds, for 30 minutes | 567443 | 136,246 | 34,053 | 2,388 | **21 of 23**: (a), (d); and see (b) |
| 2 | A | checker | 7 | all kinds, for 30 minutes | 934117 | 127,760 | 32,179 | 783 | 23 of 23 |
| 3 | A | audit | 3 | 10 drawn, in 10 minutes | 861518 | 30,098 | 2,629 | 78 | **18 of 19**: (e) |
| 4 | A | audit | 7 | 9 drawn, in 10 minutes | 670401 | 38,500 | 2,480 | 48 | **18 of 19**: (a) |
| 5 | A | checker | 3 | of membership, and the first disk | 642593 | 19,789 | 3,725 | 39 | **10 of 23**: (c), (a) |
| 6 | A | audit | 3 | a hung disk, a crashing node | 642594 | 10,455 | 1,115 | 281 | **17 of 19**: (f) |
| 7 | B | checker | 3 | of membership, the first disk, a hung disk, a slow link | 225865 | 26,384 | 6,632 | 52 | 23 of 23 |
| 8 | B | checker | 7 | of membership, the first disk, a hung disk | 627415 | 43,679 | 10,180 | 81 | 23 of 23 |
| 9 | B | checker | 3 | seven rolling restarts | 714290 | 14,809 | 4,036 | 0 | 23 of 23 |
| 10 | B | audit | 4 of 700 MiB | 6, with a peak of 636 MiB | 102261 | 13,903 | 1,190 | 19 | 19 of 19 |
| 11 | C | checker | 3 | as in 7, and a blackout with a wiped disk | 852262 | 18,339 | 4,260 | 63 | 23 of 23 |
| 12 | C | audit | 3 | 4, with damaged files and a full disk | 243706 | 8,738 | 738 | 17 | 19 of 19 |
| 13 | C | audit | 7 of 700 MiB | 5, with a peak of 500 MiB | 372396 | 11,999 | 799 | 13 | 19 of 19 |
| 14 | D | checker | 3 | as in 11 | 580086 | 37,588 | 10,194 | 60 | 23 of 23 |
| 15 | D | checker | 7 | of membership, the first disk, a hung disk, two nodes killed | 335668 | 49,325 | 11,815 | 68 | 23 of 23 |
| 16 | D | audit | 3 | 7, with damaged files and a full disk | 613862 | 11,926 | 1,385 | 34 | 19 of 19 |
| 17 | D | audit | 7 of 700 MiB | 7, with a peak of 511 MiB | 631199 | 13,358 | 1,133 | 9 | 19 of 19 |

The checker's clusters began as one node and grew, but for run 9. Three findings were the program's:

- (a) **Requests to leave that came at once were all accepted,** so that too few nodes stayed, and those that were leaving waited for ever and took no work. Mended by B.
- (b) **A hung disk stopped all work** for 50 s, until it was thawed. Saves of small files took every thread for blocking work, so the node never called itself sick. The rule allows a minute, and this
  was seen by reading the record. The fault now lasts 100 s, and one client brings new data to every node. Mended by B.
- (c) **The first node answered from its disk from before it grew.** Mended by B, unless it is its own only seed.

Three were the tools' own, which were changed:

- (d) The last client had two minutes for 1,112 datasets, and was still getting answers after 667. It now has that long for each.
- (e) Five log-likelihoods of nearly singular fits differed from the dense ones in double by up to 2e-7. Against 30 digits they were off by 2e-16 at most. Such fits are now held against the exact solution, at the same 1e-8.
- (f) The judge took a cancelled fit for a loss, and a client sent half a request on a new connection.

Beside the runs:

| Check | Commit | Result |
|---|---|---|
| the cases in `tests/bugs` | A | 102 of 117 right. The other 15 were run again, 8 at B and 7 at C, and were right |
| `audit.corners`, seed 441299 | C | 14 of 14 kept. 360 bits were flipped in running nodes: 16 of 60 evaluations were tried again, and all 60 were right |
| `audit.corners`, seeds 389835, 897896, 209051 and 474435, as it was written | A | all kept, after two of its own checks were corrected: one wanted a field's name where the value was named, and one took a panel for an update |
| three upgrades from 04f2766, killed midway | C | every result, file and token was as before; the old release refused the folder |
| the search's cases 331188277:95 and 918273:527 | C | right |
| `audit.corners`, seed 874976 | D | 14 of 14 kept. After 360 flipped bits, 11 of 60 evaluations were tried again, and all 60 were right |

The developers made these, after C. The audit only read their output.

| Check | Commit | Result |
|---|---|---|
| the tests in `tests`, but for `tests/bugs` | D | 874 passed, 3 skipped, 6 failed as expected, and **one failed**: in `test_domains.py` a node of sixteen held all 200,000 sites, where half is the limit. One node read the values at all the landmarks of a gradient. [That](../bugs/reml-gradient-of-a-long-field.md) and [a rarer failure of the same test](../bugs/borrowers-hold-too-much.md) were mended after D |
| all of `tests/bugs` | be877eb | 130 passed, and 3 failed as expected. Four more open cases were added later |
| the 111 cases as they were first written | a8b3672 | 110 right. `a_second_pass_*` no longer reaches its cause; its successor in `tests/bugs` does, and is right |
| a fit of 800,000 sites on 28 local nodes, with the leader killed | a8b3672 | it converged, and no node passed 1,195 MiB. There is no reference at that size |
| searches among [numbers](checks-of-the-numbers.md), [fits](fits-checked.md) and [messy files](../decisions/messy-files.md) | several | no log-likelihood was beyond its bound. What they found was mended, or broke the rows above |

### Whether the tools find the known bugs

The faults and requests that are new were run on 04f2766.

| Fault or request | Seeds | Found |
|---|---|---|
| the first disk, after growth | 374442 | lost and changed results |
| `recover` | 894113 | the same |
| former voters | 919907 | the same |
| `leave` of any set; in an outage | 810140, but not 598176, which drew single nodes; 879879 | the same |
| SIGTERM to any set | 631472, but not 717351 | the same |
| a hung disk | 196256, but not 556756, before the change in (b) | `work_goes_on` |
| a crashing node | 971415, on 6,000 sites; not 270114, on 1,500 | `work_goes_on` |
| requests that span a revocation | 549042 | `revokes_at_once`, 43 of 47 times |
| small awkward fits | 549042 | `at_the_peak`, 6 of 29 fits |
| a key used for another request | 549042 | `deserved_refusal` |
| narrower gangs | 549042 | `same_bits` |
| a layer with 100 covariates and a gradient, by itself | 77123 | it hangs |
| leave-one-out with 100 covariates, by itself | 77123 | **nothing:** too small to freeze a node |
| rolling restarts | 510816, 330369 | **nothing,** in 12 rounds. A third run, 591146, was spoilt: its disks were deleted by mistake |
| a disk of any earlier membership | 605455, 972026 | **nothing** |
| a disk that stays full | 642056, 808754 | **nothing.** Its files are small enough to be kept in memory |
| a slow link | 290914 | **nothing.** No rule counts repeated bytes |
| nearly full memory | | not tried there |

Where they found nothing, a pass says little, and only the cases in `tests/bugs` stand guard.

## Since keepers, loans and fits that learn

A new auditor, who wrote none of the program, read the code of those three features and made these runs on one busy 32-core machine. Each seed was drawn at random.

[`tests/fit_losses.py`](../../tests/fit_losses.py) is new. Its analysts walk along paths of points on 21,000 to 84,000 rows: a stored dataset, repeated sites, and the whole factor in low rank.
Another has the cluster fit. A keeper, a driver or any member is killed, wiped, paused or cut off, or two nodes or all of them restart. Every answer is held against its exact value, and against its fault-free twin.

| Commit | Run | Nodes | Faults | Result |
|---|---|---|---|---|
| c188dbd | `fit_losses.py --seed 14476 --minutes 8` | 6 of 2 GiB | 22 | **Failed on bits,** in one path (below). 642 saved, of which 43 lost a node; the worst error was 1.1e-10 |
| f53aa42 | the checker, `--seed 19568` | 7 | 19 | **22 of 22 rules kept.** 9,531 saved, of which 39 had lost a node |
| f53aa42 | `large_losses.py --seed 12761` | 6 of 3 GiB | 12 | **All bits equal:** 24 evaluations, of which 13 lost a node, and 6 fits |
| 0552493 | the checker, `--seed 6933 --analyst-sites 6000` | 7 | 30 | **22 of 22 rules kept.** 6,877 saved, of which 63 had lost a node |
| 0552493 | `large_losses.py --seed 30857` | 6 of 3 GiB | 21 | **All bits equal:** 42 evaluations, of which 22 lost a node, and 12 fits |
| 94028b9 | the checker, `--seed 24307 --wide-sites 17000` | 7 | 52 | **22 of 22 rules kept.** 14,739 saved, of which 111 had lost a node; 39 `nodes_lost` |
| 94028b9 | `large_losses.py --seed 22175` | 6 of 3 GiB | 22 | **All bits equal:** 44 evaluations, of which 23 lost a node, and 9 fits |
| 94028b9 | `fit_losses.py --seed 30591` | 6 of 2 GiB | 14 | **Passed.** 388 saved, of which 26 lost a node; the worst error was 1.5e-10 |
| f32db99 | `large_losses.py --seed 3982` | 7 of 1,200 MiB | 14 | **Failed on bits,** in 2 of 28 evaluations (below). None was refused. The highest peak was 1,145 MiB |
| 482ec38 | `fit_losses.py --seed 14476` | 6 of 2 GiB | 19 | **Failed on bits,** in 26 paths by the whole factor (below). 578 saved; the worst error was 1.1e-10 |
| 62a2222 | the checker, `--seed 6110 --wide-sites 17000` | 7 | 31 | 22 of 22 rules kept. 10,533 saved, of which 46 had lost a node. The judge crashed in the exact solver, as its source was updated under it, and was run again on the same record |
| 62a2222 | `large_losses.py --seed 25914` | 6 of 3 GiB | 13 | All bits equal: 26 evaluations, of which 15 lost a node, and 5 fits |
| 62a2222 | `fit_losses.py --seed 15781`, without the whole factor | 6 of 2 GiB | 14 | Passed. 448 saved, of which 10 lost a node |

| Also promised | Tried once, by a script that is not kept here | Seen |
|---|---|---|
| A fit outlives its driver | 45 fits of two real datasets lost their driver, or all nodes, at their second and last evaluation | All ended. 33 had their twin's bits. Five had lost their predictors in a restart of all nodes, and seven began on a smaller gang (below) |
| A very slow link is no loss | A keeper's link was delayed by 150 ms each way, six times. Three times another node was then killed | It was taken out each time, and all bits were equal. That evaluation took 19 to 31 s, against 7 s |
| A node with a full disk goes on computing | Either keeper's disk was full, and then both | Equal bits, in one attempt |
| No node passes `--memory` | A node was killed in four evaluations that were only just admitted | The nearest was 1,136 of 1,200 MiB. Two were saved, and two ended as `too_large` (below) |

No run gave a wrong number, lost a result or hung. These were found:

- **One wiped node made a fit choose its predictors again. This is not mended.** The node was lost during the fit's first evaluation, and the second did not use the first's predictors. The answers were right,
  but their last digits were not their twins', which is promised unless all three copies are lost. We have not found the cause. It was seen once, on repeated sites.
- **The API promised equal bits too widely.** By the whole factor, the last bit of `loglik` varied even without a fault, although all 108 factors had their twins' checksums. That has since been [mended](../bugs/gang-bits.md), for the product by every entry too.
  With the product by every entry the last bit depends on the gang's size, and the next evaluation then differed by 3e-11. A repair that ran out of memory started over with another factor, and differed by 3e-10.
  All these are within the bounds. [The API](../../docs/api.md#evaluations) now says when bits repeat.
- **One lost node ended an evaluation as `too_large` if the survivors could not hold it.** A new fit on those survivors was refused too. Admission kept no memory spare for a loss. It [now does](../bugs/spare-node.md).
- **A keeper with no room for the ordered dataset remembered that until it restarted,** so later runs held all the sites on every node. That was found by reading, and is fixed in 94028b9. Only a unit test covers it.
  The evaluation that meets such a keeper still holds all the sites, and on millions of them may be refused as `too_large`.

The [repair's other factor](../bugs/a-repair-starts-over-differently.md) has since been mended, and so has [a likely cause](../bugs/advice-from-counters.md) of the first finding.

**Not covered:** more than 160,000 sites or seven nodes; fits of more than two evaluations that the cluster drives; and borrowers as such, since a loan cannot be seen from outside.

## Since each node holds only its share

Each run below was made once, with a seed drawn at random, on one busy 32-core machine. For these the auditor also read the code of admission,
of the memory account and of retries.

The checker's datasets are too small for the far field with four levels. So [`tests/large_losses.py`](../../tests/large_losses.py) has five analysts ask at once for
gradients, REML, a map, a second pass of the check and a whole fit, on 80,000 to 100,000 sites. One node at a time is killed, paused, stopped in short bursts, restarted,
wiped, or restarted with damaged datasets. It is the first of a gang, any member, or the ledger's leader. Every answer and every map's file must have the bits of its fault-free twin.
At the end every node must give the same results, hold no reservation, and have no damaged copy.

| Commit | Run | Nodes | Minutes of faults | Result |
|---|---|---|---|---|
| b3597c6 | the checker, `--seed 34008 --analyst-sites 6000` | 7 | 7 | **22 of 22 rules kept.** 53,017 exchanges; 12,022 saved, of which 105 had lost a node; 13 `nodes_lost` |
| b3597c6 | `large_losses.py --seed 17469` | 6 of 3 GiB | 5 | **All bits equal**, through 20 faults: 40 evaluations, of which 16 lost a node, and 16 fits |
| 10e75d9 | the checker, `--seed 16256 --analyst-sites 6000` | 7 | 10 | **22 of 22 rules kept.** 54,919 exchanges; 12,187 saved, of which 143 had lost a node; 23 `nodes_lost` |
| 10e75d9 | `large_losses.py --seed 1744` | 7 of 3 GiB | 6 | **All bits equal**, through 22 faults: 44 evaluations, of which 25 lost a node, and 12 fits |
| 9fc2209 | an earlier form of it, seed 18236 | 5 of 2 GiB | 4 | All bits equal, through 8 faults: 16 evaluations, of which 3 lost a node, and 5 fits |
| 1ad417f | its first form, seed 27909 | 6 of 2 GiB | 5 | All bits equal, through 11 faults. The script then misread a metric and stopped, so reservations and copies were not judged |

On 10e75d9 the slowest evaluation took 21 s among faults, and 15 s without. The slowest fit took 74 s, through four faults, and the one calm fit 32 s. No run waited for ever.

**One lost node could refuse an evaluation on a nearly full cluster** (10e75d9 and 3675fcc). On four nodes of 1,150 or 1,220 MiB, an evaluation of 80,000 sites that takes a second pass
failed as `too_large` after one node was killed, in four runs of four. In the three runs that submitted it again, the three survivors saved it at the first attempt.
A repair that ran out of memory started over and asked for twice as much, which the survivors did not have. In nine other runs on small nodes the evaluation was saved, three times after starting over.
That is fixed: it now starts over with the same demand. Three such runs were then saved.

A second auditor made the runs on b3597c6, and repeated that case once, at 1,150 MiB. It was saved at the second attempt, in 21 s against 9 s without the fault. The factor had its twin's checksum.
The log-likelihood differed by 3.5e-12 of itself, since a new attempt draws new probes. By reading, such restarts have no limit of their own: each needs a new fault, but the same node
dropping out again counts as no further loss, and neither does a cut link. They have since been limited to two, after which the demand grows as usual; only a unit test covers that.

**Not covered at this size:** cut links, two losses at once, draws, more than eight nodes, and any reference but the program's own fault-free answer.

## Since the far field

The checker ran twice on e6d56b7, on one shared 32-core machine, with seeds drawn at random and each run once:
`--seed 2522 --nodes 7 --analyst-sites 6000 --minutes 7` and `--seed 9894 --nodes 5 --wide-sites 16000 --minutes 3`. **Both kept 22 of 22 rules.**
They met 20 of the 35 kinds of fault, and each then lost three nodes for good. Of 22,776 saved evaluations, 114 had lost a node, 685 used the far
field, 350 had a gradient, 133 were maps or leave-one-out, and 178 were anisotropic or nested. Twenty more were refused as `nodes_lost`.

Four rules are new: *right_product*, *right_gradient*, *right_map* and *keeps_quota*. *right_number* changed: SciPy disputed an answer in double-double
that the exact solution upheld, so the exact solution now decides a disputed bound on up to 3,000 sites.

**No rule yet covers** the other quotas, shares and tokens; draws, regions and validation; space-time, replicates, known noise, covariates, REML, the
sphere and 3-D; a fit's standard errors and intervals; backups and upgrades; flipped bits; or memory. No dataset had more than 16,000 sites, and
the check has not been repeated on separate machines. The rest of this page is from before the far field.

## The runs

The last is of `45aa4ee`, built in release. The seeds were drawn at random and each was run once; there was no other run on that commit by the auditor.
One 32-core machine, shared with other work; a namespace and a loop disk for each node. [The runs on separate machines](separate-machines.md) are not the auditor's, who only judged the last one's record.

    python -m checker --seed 23325 --nodes 7 --analyst-sites 6000 --minutes 30
    python -m checker --seed SEED --nodes N

| Commit | Seed | Nodes | Minutes of faults | Exchanges | Saved | By multiscale | Fell back | Deletions | Survived a loss (multiscale) | `nodes_lost` | Outcome |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **45aa4ee** | 23325 | 7 | 31 | 159,855 | 74,157 | 13,204 | 329 | 2,732 | 310 (176) | 48 | **18 of 18 kept** |
| b80abcd | 45369 | 7 | 31 | 160,638 | 75,380 | 13,453 | 329 | 2,782 | 310 (196) | 55 | 18 of 18 kept |
| 03bdda3 | 66120 | 7 | 30 | 141,190 | 59,369 | | | | 270 | | 18 of 18 kept |
| 02eb31a | 48903 | 7 | 31 | 136,368 | 55,819 | 11,133 | 276 | 2,142 | 257 (155) | 30 | 18 of 18 kept |
| 02eb31a | 10540 | 5 | 12 | 95,372 | 39,389 | 381 | 122 | 846 | 102 (17) | 23 | 18 of 18 kept |
| 02eb31a | 27805 | 3 | 11 | 83,192 | 35,252 | 206 | 86 | 884 | 138 (16) | 0 | 18 of 18 kept |

The last run's fault log has 167 lines, 71 of them restarts. Twelve analysts on 6,000 to 7,500 sites were its main load, and 12,284 evaluations were multiscale by default.
Most of the rest are the tiny ones of the probes, the optimizer and the client that deletes.

The schedule has 35 kinds of fault, and then three nodes go for good, or one of three. `no_relay` needs seven nodes and `kill_relay` five.
Every answer to a client is held against SciPy, and one in 25 of an optimizer's.

`45aa4ee` gave no wrong number in 4,000 new accuracy cases, half of them hostile. Where it looked worst, the true error was at most 0.997 of the bound. It refused 20.3% of the hostile
and 5.7% of the varied. **Three of the four runs fail, on 12 refusals that the test counts as faults:** [the figures](accuracy.md#results-at-commit-45aa4ee), and [why such cases are refused](accuracy.md#why-those-twelve-are-refused).

## What it found

**On small nodes the memory ceiling acted too late** (`e04a406` and shortly before), and a kernel would have killed them. [That is fixed](../decisions/admission.md#the-ceiling-crept), and was
measured again. One thread a node, with `--memory 4GiB` under a smaller limit that was shown to it and not enforced. Every evaluation ended as `too_large`.

| Limit, MiB | Evaluation | Peak before, MiB | At `45aa4ee`, after three in a row |
|---|---|---|---|
| 256 | all double, on one node; on three | 247; **284** | 225; 239 |
| 256 | multiscale, 60,000 sites | **784** | 230 |
| 512 | all double, on one node; on three | 479; **618 to 637** | 449; 485 |
| 512 | multiscale, 30,000 and 60,000 sites | **573, 728** | 451, 511 |

The second and third added at most 4 MiB to the first's peak. But the 511 leaves a node of 512 MiB no slack.

**`cholla plan` overstates what is resident in a mixed whole factor.** At `45aa4ee`, one run each on new nodes of one machine, it was never too low:

| Evaluation | Forecast, MiB | Peak, MiB | |
|---|---|---|---|
| multiscale: 20,000 sites on 1; 60,000 on 1 and on 4 | 528; 1,312, 722 | 489; 1,238, 599 | +8; +6, +20% |
| all double, 16,000 on 4 | 592 | 550 | +8% |
| mixed `cholesky`, 30,000 on 4 | 1,172 | 502 | **+134%** |

**Only one seed needs the file `found`,** where the documents said all three. They were corrected, and the test that had failed on it now holds that founding waits until all three are up.

**A living node was evicted when its link to the leader was cut** (`d2371b9`, seeds 101 and 104, seven nodes). Both times it was a
restarted member without a vote, and seven evaluations in all counted a loss. No answer was wrong. `70ca8ab` fixed it, and seed 104's faults
then kept 18 of 18 rules on `02eb31a`. The other runs before the fix (seeds 102, 103 and 105 to 107) kept all 18.

    python -m checker --seed 104 --analyst-sites 6000 --faults kill,cut_leader

## Fault tests that changed since `9ccfef4`

Since `03bdda3` the checker has not changed. The changes to `schedules.rs`, both tampering tests and the ledger's harness were read: they rename, add and wait,
and loosen no assertion. Since `b80abcd`, `test_memory` has lost its expected failure, `silent_links.py` waits for three members before it submits, and one test in `disks.rs` makes sure
that the sound disk has the results before the other two go back. Before `03bdda3`:

| Test | Change | As strict? |
|---|---|---|
| `schedules.rs` | 48 multiscale schedules added; the deadline is held at every event | yes: the 400 old seeds draw the same problems and faults |
| `test_links.py`, `silent_links.py` | new; then a scene, a method and an assertion added | yes |
| the checker's `quick` request | names `cholesky` | yes: that keeps its work what it was |
| `test_checker.py` | one more assertion | yes |
| the last blackout | also on five and six nodes | yes: unchanged on seven |
| `cut_link` | none, but the promise grew | **no:** it still excused the loss of both ends. Now it excuses nothing |
| `amnesia`, `time_warp` | none, but relays came | **no:** other nodes could carry what was meant to be cut. Now they are cut too |

## What is promised, and what tests it

*Italics* are the checker's rules. Files are black-box tests in `tests/`, matched by their names and a partial reading. Of these, only
the drawn cases of `test_accuracy`, and `test_memory`, `test_plan`, `test_silence`, `test_recovery` and `test_founding`, were run for this audit. Tests under `crates/` are not counted. "By hand" is the next section.

| Promise | From | Checker | Other tests |
|---|---|---|---|
| Within 1e-8 and its own bound, or an explicit error | brief | *right_number*, *deserved_error* | `test_accuracy`, `test_rounding` |
| The same by the multiscale method, and after it gives way | API | *right_number* | `test_accuracy`, `test_mean` |
| Which method is tried first, and which is reported | API | *right_method* | `test_fit`, for kriging |
| Each update exactly once, by either method | brief | *exactly_once* | |
| One lost node delays; two refuse; resubmission works | brief | *one_loss*, *losses_are_real*, *all_work_ends* | `test_predict`, `test_deploy` |
| A cut link is no loss, even one to the leader | promises | *losses_are_real*, *one_loss* | `test_links` |
| With no relay, the gang shrinks or starts over | promises | the same, on seven nodes | `test_links` |
| After eight such restarts, `unavailable` | promises | | none |
| What is acknowledged is on two disks, and outlives one | brief | *never_vanishes*, *never_changes*, *needs_quorum* | `test_service` |
| A fit sees its evaluations in order | brief | *in_order* | `test_service` |
| Receive buffers are bounded | brief | | `test_cli`, on three nodes |
| The critical path is not starved; bytes, idle time, speed | brief | | none; `bench/` measures |
| Correct rounding; no tile cast twice or widened | brief | only its effect | none |
| Symbolic graph, block-cyclic tiles, relays past four readers | brief, architecture | | none; not visible |
| 50,000 to 800,000 sites, on up to 1,000 nodes | brief | | none |
| The factor has the same bits on any gang | design | *exactly_once* | `test_accuracy` |
| Only the lost node's work is redone | design | | none; `bench/` measures |
| An old or empty disk catches up before it votes | design | *never_vanishes* | `test_recovery` |
| A voter that is ready votes, so another may then be stopped | API | | `test_recovery`, if the race occurs |
| A forgotten vote is fenced off | promises | *never_vanishes*, if the race occurs | |
| Old results, kept on disk, read back the same from any node | operations | *never_changes*, *in_order* | `test_operations` |
| A deleted fit is gone for good, and its id is not reused | API | *stays_deleted* | `test_operations` |
| A key has one effect, on any node | interface | *once_for_each_key* | `test_service`, `test_failover` |
| Every node serves; none hangs; healed ones rejoin | interface | *keeps_serving*, *never_hangs*, *nodes_return* | |
| Error codes; bad input is named; `too_large` gives both sizes | interface | *deserved_error*, in part | `test_bad_input`, `test_fuzz` |
| The model, in 2-D, 3-D and on the sphere; floats lose no bit | interface | 2-D only | `test_accuracy`, `test_service` |
| The command line, `--json`, exit status, `cholla up` | interface | | `test_cli` |
| A fit reaches the maximum, with no client, through faults | API | *optimizer_survives* | `test_fit`, `test_service` |
| Tokens, revocation, each analyst's privacy | API | *needs_token* | `test_service`, `test_cli` |
| Means, REML, standard errors, kriging | API | an intercept only | `test_mean`, `test_predict` |
| Fair shares, cancelling, a full queue, a cluster of one | API | cancelling | `test_service` |
| Traces, the tile map, the page, metrics, exported history | API | | `test_service`, `test_page`, `test_operations` |
| A stalled evaluation says what it waits for | API | | `test_service`, for a dataset only; by hand |
| Deleting a dataset erases it, and keeps results | API | *stays_deleted*, but not the files | `test_operations`; by hand |
| A failed upload is erased; a deleted fit's space is reused | operations | | none |
| The search goes round a point that is refused | API | *optimizer_survives*, for `inaccurate` | |
| Limits on requests | API | | `test_fuzz`, in part; by hand, in part |
| A stopped cluster resumes its work | operations | *all_work_ends* | `test_service`; by hand for SIGINT |
| Lost copies and voters are replaced; a full disk is borne | operations | in effect | `test_service`, `test_recovery` |
| Joining, leaving, `cholla recover` | operations | SIGTERM only | `test_service`, `test_recovery` |
| Only the secret admits a node | operations | | `test_fuzz`, `test_operations`; by hand |
| Other versions are refused; an upgrade loses nothing | operations | | none |
| TLS, Slurm, systemd, cgroups | operations | | `test_operations`, `test_deploy` |
| Python, R, the tutorial, agreement with fields and scikit-learn | tutorial | | `clients/` |
| Both clients resubmit after `nodes_lost` | promises | | none; by hand for Python |
| `cholla plan` takes a point, and says what the cluster will admit | help | | `test_plan` |
| Its times and bytes are within 30% | scale | | none; `bench/` measures |
| It says what will be resident | help | | none; measured above |
| Seeds found a cluster once, when all are up; wiped ones wait and catch up | operations | | `test_founding` |
| A second cluster halts, and either can be kept | operations | | `test_founding` |
| A silent node in any role is the only one lost, and changes no answer | promises | *one_loss*, *losses_are_real* | `test_silence` |
| That costs about the failure timeout | journal | only that nothing hangs for 30 s | none; [timed by its author](../decisions/failure-detection.md) |
| An evaluation that outgrows its nodes is `too_large`, by either method, and they live | operations | | `test_memory`, under a limit that is shown but not enforced |
| Stopped attempts do not add up, and sound work runs after them | operations | | `test_memory` |
| An idle node returns freed memory after a minute | journal | | `test_memory`, with a shorter delay; by hand, 334 MiB fell to 72 in a minute |
| An evaluation waits rather than start on a scrap of its gang | journal | only that all work ends | none |
| The default memory and receive budget; workspaces take at most a third, and change no answer | operations | | `test_memory` |
| Either check stops a flipped bit; multiscale entries have a second witness | promises | only that sound answers pass | none; a bit cannot be flipped from outside |

## By hand

From the earlier audit, of `ef4fe11`, and not repeated. On local clusters of two to five nodes, with 24,000 or 2,000 sites.

| Tried | Seen |
|---|---|
| Pause one of five, mid-evaluation | `waiting_for` named it at once. It left the gang after about 4 s. Same checksum and `loglik` as without the fault |
| Kill two of five | `nodes_lost`, retryable. The Python client submitted it again by itself |
| Delete a dataset | `conflict` while in use. Then all five files went, results stayed, and new work and the old key were refused |
| SIGINT to all, with three evaluations unfinished | all saved after the restart |
| `cholla leave` mid-evaluation | no loss counted, and the node exited |
| Lose one of three for 24 s, then restart another | `unavailable` after 10 s while it was down, then work went on |
| A node with the wrong secret | kept out and counted |
| `loglik` scaled to 10, 1, 0.1, 0.01 | within 1e-10 of SciPy. At 0.001 and below, `inaccurate`, with a remedy |
| A key of 256 characters; a body of 17 kB | refused, naming the limit |

## Not covered

- **Scale.** These runs had at most 8,000 sites and seven nodes, with one thread each, on one machine. Most evaluations were
  small, and few met a loss. Floods of tiles and starved panels cannot show here.
- **Exactly once** is inferred from twelve twins a run, by a checksum that the system itself reports.
- **Fences.** `late_count` rolls a voter's disk back under a paused leader, but nothing shows from outside that it hit the race.
- **A ready voter.** The test kills the leader as soon as a restarted voter is ready. It also passes on a program from before that promise, so it seldom meets the race.
- **Under faults,** the checker asks for no covariates, kriging, TLS or ill-conditioned matrix, deletes nothing that is at work, and no node
  runs short of memory.
- **No black-box test at all** covers a row above whose last cell begins with "none". Among the newest are the multiscale check's second witness (gangs of
  more than eight, which check in another way, are in no run here), the time that a silent loss costs, and the times that `cholla plan` forecasts.
- **The memory ceiling** has not met a kernel that enforces the limit in any test.
- **No test on one machine has** clocks that jump, slow or lossy links, a gang of unlike CPUs, an upgrade, or the expiry of old keys.
- The checker lets a node exit on a full disk, though `operations.md` says that it goes on computing.
- The chance of 2e-12, since revised to 8e-12, cannot be tested. It rests on [the derivation](../decisions/check.md), whose rounding term is a model.
