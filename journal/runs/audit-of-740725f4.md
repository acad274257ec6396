# An independent audit

> Four runs under faults, and a verdict on each promise.

Someone who wrote none of the program held commit 740725f4 against [its 87 promises](../../tests/promise-list.md): **34 are broken and 53 kept.** That list has a verdict for each.
A promise with an open bug is broken, however rare the bug. *Kept* means only that nothing tried broke it.

Four runs put a cluster under load while its nodes failed. **None lost a saved result or gave a wrong answer.** The bugs below came from other searches, and from cases written for them.

**59 verdicts rest on runs of this commit.** 13 of them also cite earlier evidence, and say so. **The other 28 are carried over** from [the audit of 88c540f8](audits.md#at-88c540f8):

- Kept: P10, P13, P26, P28, P29, P43, P59, P63, P64, P65, P71, P72, P73, P76, P78, P79, P81, P82, P85, P86 and P87.
- Broken: P6, P11, P16, P23, P24, P37 and P74.

P10, P11, P16, P37, P71 and P74 had been carried over to that audit too. No verdict has changed since it.
The program has changed only in which of two restores halts, in how Python reads saved bands and durations, in R's trial of terms, and in one error message.

## What is broken

The [README](../../README.md#known-issues) describes these. Of the 45 open cases in `tests/bugs`, 44 showed their bugs. A star marks what was not seen on this commit.

| Rows | What | Is the user told? |
|---|---|---|
| P44 to P47, P58 | **an only seed, or two former voters, answer from an old disk,** and deny saved results | no |
| P39, P42, P45 to P47, P58 | **empty nodes join a restored copy, or another cluster,** that has the same secret, and deny saved results | no |
| P48, P53, P58 | **after a restore, two clusters can both serve,** or the abandoned one can halt the one in use | only of a halt |
| P53, P62 | a restore revives a token that was revoked after the backup | no |
| P51 | an old folder that is put back keeps a deleted dataset's file | no |
| P22, P84 | a map is mirrored if the northing comes first under a name that does not say so | no |
| P22 | R misses some terms that depend on other rows, such as a cap by the maximum, and predicts wrong means | no |
| P83 | Python gives a saved band another's scale, or none | no |
| P83, P84 | Python and R fit some empty cells of rasters, drop some sound ones, and refuse some sound layers. Python takes some converted axes for km | mostly not |
| P12 | one evaluation's information on a large, weak field can put a standard error a fifth off | no |
| P11, P46 | some flipped bits are not caught, and one can make an answer unreadable\* | only of the latter |
| P21 | under `spacetime`, R's `anova` can miss a plain effect of the day; an ill-conditioned hypothesis gets no test | not always |
| P57 | a request that got no answer can take effect after its repeat was refused | no |
| P75, P80 | a restart with a clock that is ahead makes a reported time too long | no |
| P66, P67 | on a slow, busy node a search is charged for others' work, and its fit fails | with a wrong reason |
| P67 | a map counts twice against `storage` while it is stored; draws on a wide gang are stopped within their `seconds` | with a wrong reason |
| P69 | on unequal nodes, `too_large` says that less is needed than the cluster has | misleadingly |
| P9 | from 80,000 sites, an outage is reported as faulty memory\* | with a wrong reason |
| P39, P40, P54 | a cluster waits after a slow shutdown, after voters change address, or with a seed's name on loopback | yes |
| P37, P54, P69 | an upgrade fails work that only just fitted\* | yes |
| P15, P16\*, P19 | a fit can end on the bound of the ratio or of the smoothness, or unconverged on a strong trend | yes |
| P23, P24 | leave-one-out gives `inf` for a huge variance\* | yes |
| P6, P9, P67 | refusals: a mean with too few sound rows\*, smooth draws with next to no nugget, a loop of 1,000 fits | yes |
| P74 | one analyst went unanswered on 512 machines, and one client waited 66 s on 1,000\* | |

### What the last audit listed as new

| Bug at 88c540f8 | Now right | Still open |
|---|---|---|
| an unused restore halts the one in use | `an_unused_restore_halts_*`, `a_recovered_cluster_halts_*`, `a_shorter_restore_halts_*` | it [still does](../bugs/restored-on-every-seed.md) if its log is longer. Not tried here |
| Python fits a saved band unscaled | `a_saved_band_takes_the_first_bands_lack_*`: it is refused | `a_saved_band_that_is_masked_*` |
| R misses terms that depend on other rows | `a_cap_in_a_matrix_*`, `a_wide_matrix_hides_a_cap` | `a_cap_by_the_maximum_*`, `a_wide_matrix_hides_a_cap_by_*` |
| a fit ends on the least smoothness | | `the_bound_on_the_smoothness_*` |
| a Parquet folder with gaps is refused | `a_piece_without_durations_*`, `gaps_of_text_*` | |
| a saved band that has no scale is refused | | such bands are [refused on purpose](../bugs/stale-marks.md) |
| parallel wrappers refuse a fitted estimator | | the error now advises `clone`. Not tried here |

## The runs

[The checker](../../tests/checker/README.md) and [the audit](../../tests/audit/README.md) record what clients send and get back, and then judge the record. Every node is a process with its own network namespace and disk.
Each seed was drawn at random and run once, and every run is listed. The runs shared 10 cores of a machine whose load passed 100, so no time here says anything about speed.

| Tool | Nodes | Faults | Seed | Exchanges | Saved | After a loss | Rules kept |
|---|---|---|---|---|---|---|---|
| checker | 3 | 44 kinds, in 28 minutes | 654822 | 170,776 | 45,672 | 4,671 | 23 of 23 |
| checker | 7 | 47 kinds, in 28 minutes | 102225 | 179,607 | 43,049 | 3,658 | 23 of 23 |
| audit | 3 | 11 kinds, in 10 minutes | 984024 | 36,948 | 4,353 | 115 | 19 of 19 |
| audit | 7 of 700 MiB | 13 kinds, in 10 minutes | 147840 | 44,594 | 3,428 | 394 | 19 of 19 |

**The checker's clusters grew from one node.** The run on seven had every kind of fault in the first list below. Three of those need more than three nodes.

**Each run of the audit** ended by reading everything back from every node, and from four restored backups. In each, the judge caught all 19 bugs that were planted in a copy of the record.

## Other checks

| Check, each run once | Result |
|---|---|
| 31 cases in `tests/bugs`: those added or changed since 88c540f8, and those with `restore` in their names | 24 right. The 7 open ones showed their bugs |
| the other 38 open cases | 37 showed their bugs. `an_outage_is_taken_*`, which seldom does, did not |
| `test_founding`, `test_recovery`, `test_backup`, `test_files`, `test_python_data` and `test_scikit_learn` | all 252 passed |

## Combinations and scale

The program's authors ran these, once each.

| Check | Commit | Result |
|---|---|---|
| [the search among combinations](../../tests/combinations/README.md), one hour, seed 433138543 | ea8c77a1 | **5 of 4,748 cases were reported.** Three fits ended on a bound, 0.03 to 0.04 below a point beyond it, and said that they were on it. Two were faults of the reference: it crashed once, and once it was off by 2e-13 where the program agreed with a solution of 40 digits |
| twelve analysts' fits of 57,000 to 141,000 sites on 100 nodes of about 1.1 GiB, with one killed; seed 75541 | 740725f4 | All 19 fits ended, and no answer was wrong; 17 had a second opinion. **One did not converge,** since most of its points were refused for want of memory. The slowest took 18 minutes, on 22 shared cores |
| a fit of 800,000 sites on 28 nodes of 3.5 GiB, with the leader killed after 25 s | 3c64e620 | It converged in 56 s |

An earlier run on 100 nodes, of d533f34 on a far busier machine, was stopped after about an hour with one fit unfinished.

3c64e620 is the last fix. It adds one condition to [a rule for restores](../bugs/restored-on-every-seed.md), and changes three lines of Python's Parquet reader. It met only their cases, the project's tests and the fit above.
The two open bugs of that rule were found after 740725f4.

## Not covered

- **What only [88c540f8](audits.md#at-88c540f8) met:** the other mended cases, `audit.corners`, `audit.flips`, `audit.stalls`, 22 more files of tests, and a run in which three nodes go for good.
- **Scale:** more than seven nodes under drawn faults; drawn faults on more than 30,000 sites; separate machines; gangs of unlike CPUs. Above 20,000 sites an answer is held only against the same request without faults.
- Three checks [of 1f16711](audits.md#at-1f16711): the fan-out on 36 nodes, pauses under a quota of `seconds`, and the fit of 800,000 sites in 8 GiB.
- Casts by themselves. The sum of a node's receive buffers over evaluations that run at once, which no report shows.
- How much is redone after a loss; the eight restarts for cut links; 100,000 keys; uploads of 4 GiB.
- R and the readers of files met only cases and the project's tests. TLS, the page, Slurm and systemd were not tried, nor were the Rust tests run.
- Some of the faults [found nothing even on a program that had their bugs](audits.md#whether-the-tools-find-the-known-bugs), so passing them says little.

## To repeat it

As root, from `tests`, with a new seed for each. Side by side they take about 35 minutes.

    F=$(python -c "from checker.nemesis import *; print('first_disk', *ONE_NODE, *MANY_NODES, *NEED_NAMESPACES, *NEED_MOUNTS, sep=',')")
    python -m checker --seed SEED --nodes 3 --wide-sites 4000 --grow --minutes 28 --faults $F
    python -m checker --seed SEED --nodes 7 --wide-sites 6000 --grow --minutes 28 --faults $F
    F=wipe,full_disk,rot,pause,kill,kill_two,isolate,kill_all,blackout,retire,old_disk
    python -m audit --seed SEED --nodes 3 --minutes 10 --large-sites 8000 --faults $F
    python -m audit --seed SEED --nodes 7 --minutes 10 --memory 700 --large-sites 30000

For most of what is carried over, one at a time:

    python -m audit.corners SEED
    python -m audit.flips SEED 10
    python -m audit.stalls SEED
    python -m pytest bugs
