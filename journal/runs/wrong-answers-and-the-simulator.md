# Wrong answers and the simulator: what is done

> An independent check of both aims at a30d9597. It found one silently wrong slope and three ways to stop a cluster, all now mended. The node's files are still not simulated.

Runs are single, on three cores of a crowded machine. "The whole suite" is a run of `scripts/test` just before a30d9597, which this check read and did not repeat.

## What lost data or gave a wrong answer

| Aim | Verdict | What shows it, or lacks |
|---|---|---|
| Each reported case is right | met | Of the 23 scripts as first written, 22 are right. The other needs the program of 555d46dc; its copy in `tests/bugs` passed in the whole suite |
| Each is in `tests/bugs`, and a warning does not pass | met | All 23 are there. Those for centres, dates, stations and optimizers no longer accept a warning or a refusal. The map of an unconverged fit passes by its warning, which is its cure |
| Each fix has outlasted an independent attempt | met, with two breaks now mended | The reviews of [meaning](review-of-meaning.md), [history](review-of-history-and-advice.md), [erasure](review-of-erasure-and-shortages.md), [column types](review-of-column-types.md), [stations](review-of-stations-and-screening.md) and [optimizers](review-of-own-optimizers.md), and the fresh inputs below |
| No known issue loses data or is silently wrong | met | Each in the README, and each of the ten tests that are expected to fail, is a refusal, a wait, a cost, a withheld p-value or a result with a warning. But see the limits below |
| Every older folder and backup opens whole | met | Formats 8 to 23 have samples, `test_samples.py` demands them, and `test_upgrade.py` passed in the whole suite |
| 2bd36ceb is upgraded under load, in place and by new machines | met | In place: [24 of 24 promises](promises-with-the-new-models.md#repeated-after-the-last-fixes). By new machines: last [at format 22](last-check-of-format-22.md) under the independent load, and the small run below |
| Twelve analysts of 800,000 sites run on 28 local nodes | **not shown lately** | The last such runs are [of fe7bc0c4](baseline-of-2bd36ceb.md). Later builds ran them only on [separate machines](where-the-time-goes.md) |
| A fit there converges with its leader killed | met | [At 6a1908e2](promises-with-the-new-models.md#repeated-after-the-last-fixes) |

**Silent errors that the manual states as limits,** and so are no known issues:

- Northings in a column called `x`, a raster that has lost its marks, and an unnamed row of means. Sound data can have the same bytes.
- A bit that flips in a gradient's term. [Four cheap witnesses](../bugs/flipped-bit-in-a-node.md#the-typed-form-and-a-gradient) were weighed, and one was built. A second run would see it, at twice the time, and was not built.
- A screening misses faults near its limit, and a fit may miss the highest peak.

The [open leads](../open-leads.md) have further narrow cases that would be silent, such as a validation with under three sound rows. They were not tried here.

### The leftovers

| Was | Now |
|---|---|
| A screening flagged a sound sensor with no warning, in 2 networks of 600 | [mended](../bugs/faulty-mountain-station.md#any-stretch-that-is-reversed); both had one cause |
| A fit of 219 rows ended 0.013 below another peak | [mended](../bugs/lesser-peaks.md) |
| Differences went unsmoothed if a side point was refused | [mended](../bugs/own-optimizers.md#where-no-gradient-can-be-had). It was worse: the point itself could be refused, and a tiny nugget got **a wrong slope with no sign** |
| A large `nugget_by` or many effects were `invalid_input` amid an upgrade | [mended in part](../bugs/upgrades-break-sessions.md#a-limit-that-a-release-has-raised); the manual states the rest |

### Fresh inputs

Each optimizer had its default settings, and searched on logarithms. All 16 runs reported success, and none ended over 0.0002 below the cluster's own fit. The cells count evaluations.

| Data | scipy: L-BFGS-B | BFGS | Nelder-Mead | R's `optim`: L-BFGS-B | BFGS | Nelder-Mead | `nlminb` |
|---|---|---|---|---|---|---|---|
| 900 sites in towns, in metres, with a covariate | 70 | 86 | 236 | 135 | 107 | 185 | 97 |
| 1,300 in degrees, with values near 0.01 | 95 | 110 | 334 | 216 | 185 | 349 | 114 |
| 7,000 even sites, by the multiscale method | 90 | | | | | | 140 |

| Family | Input | Result |
|---|---|---|
| An unknown taken for safe | four machines of 2bd36ceb replaced by empty ones, the leader last, under a light load | all 158 datasets and 7 results kept |
| History goes back | one backup restored twice | no id came twice, and a token that was revoked after the backup stayed refused |
| Meaning | a fit of `log(value)` in metres, given to `log10`, a root, plain values, feet and degrees, in Python, R and the shell | each refused; other rows with the same meaning were taken |
| Dates and codes | three spellings of dates under three formulas, and postcodes with zeros, in Python and R | all 17 agree with dense algebra |
| Stations | longitudes plus 360, nine decimals, and radians and back, under `spacetime` and `network` | the same map. At six or four decimals they count as other sites, with a warning |
| Torn files | zeros at the end, one zero, and a block of them inside gzip | each refused |
| Advice | two of four nodes paused for 25 s; one killed | no advice to give up data; the lost node stayed in the status |
| | nine spellings of a detection limit | **`0.3 U` was advised away.** [Mended](../bugs/detection-limits.md) |

### Three late edits

| Edit | Verdict |
|---|---|
| The fuzzer's sound errand (95e0d593, 19ab3403) | As strict: no assertion changed, and the test still gets all three kinds of reply. But the new lists, for scales, slopes and joined effects, are empty, so it does not fuzz their contents |
| Five million sites await an anchor (d5361952) | Right. ffd927b1 removed that limit on purpose, and the test asserts the new behaviour where it had the old |
| A huge and loose variance is held out (147c5488) | Right. With two covariates from 1e4 to 6e13 times the others, by both methods and in small units, each variance is within 0.4% of a dense hold-out, and within 3e-11 from 3e5 on. A screening makes no hold-outs, so there such a row is infinite, with a warning |

## The simulator and recovery

| Aim | Verdict | What shows it, or lacks |
|---|---|---|
| A failing seed repeats from one command | met | All seven below did |
| CI runs some hundreds in under two minutes | met on a large machine | 400 seeds took about 60 s of the whole suite on 32 cores, in ten jobs of 22 to 31 s on two cores each. On four cores that would be just over two minutes, and the build comes on top |
| 20,000 fresh seeds pass | **not met** | Six of about 17,500 from 4000000 on failed, and that run was stopped. A seventh failed among 200 of one scene. [All are dealt with](../bugs/moves-amid-a-start.md). At ed0e8cf2, [one of 20,000 further ones fails](../bugs/moves-amid-a-start.md#one-folder-counted-twice) |
| Ten bugs that are put back are caught | met | 12 of 14, below |
| What it finds is mended | met | Three hangs, and none lost data. Four seeds demanded what the manual rules out |
| Recovery has fewer lines than at 2bd36ceb | barely | 668 against 672: `context.rs` and `recovery/mod.rs`, against `context.rs` and `dissent.rs`. Its model adds 343 lines of tests |
| Every real test of it passes unchanged | all but four | `test_recovery.py` is unchanged. Four cases of `tests/bugs` now let 14 days pass before they demand an erasure, since [files are set aside](../decisions/erase-only-what-was-deleted.md) |
| The node's files are simulated | **not met** | [below](#bad-disks) |

Each rule was disabled by itself, at a30d9597. The table has the first of CI's seeds that then failed, each of which passes with the rule.

| Bug | Seed | Bug | Seed |
|---|---|---|---|
| a bare majority passes the gate | 25 | objection-forgotten | 75 |
| two-bad-disks | 6 | a longer recovery does not outbid its rival | 16 |
| former-voters | 6 | wiped-voter-follows-a-refused-recovery | 39 |
| two-voters-and-a-wiped-disk | 7 | lagging-voter-follows-a-refused-recovery | 119 |
| closed-port | 8 | repeated-ids | 13 |
| recovery-from-a-lagging-disk | 15 | a recovery revives a token | 14 |

Two were missed. `retired-leader` passed 120 seeds, of rollouts, lost minorities and random faults. It had been caught by luck, and needs a leader that retires with an entry which no other node has; the gate's unit test has that case.
And a node that ignores a peer's word that it works on (`works_on`) passed 80 seeds of four scenes of recovery. We did not trace whether other rules stand in for that one.

### Bad disks

The files were not put under a seed. `node/datasets` holds parsed problems and the node's memory account, and works on real threads, so the simulator would have to build the numerics a second time.
Its disk calls have no seam either, and torn writes need a model of what a sync has made safe. That is not small, and half of it would show little. This is what covers those disks:

| Fault | Covered by | How |
|---|---|---|
| A full disk, or all of them | the checker's `full_disk` and `fill_all_disks`, and over a dozen cases of `tests/bugs` | real file systems on loop devices, under load |
| A loss of power | its `power_loss`, `blackout` and `dead_disk` | ext4 is shut down, and drops what was not synced |
| A torn or damaged file | its `torn`, `test_scrub.py`, and the unit tests of `disk.rs` and `files.rs` | a file's end is cut off, or its bytes are changed |
| A read-only disk | its `read_only_start`, and two cases | all disks at a start, or one new disk |
| A hung disk | its `hung_disk`, and nine cases | the file system is frozen |
| Erasure under an old ledger | `test_set_aside.py` | scripted scenes |

With the fixes above, the checker kept 24 of 24 promises on the fresh seed 80841: five nodes, 3,063 saved results, a read-only start, a torn file, a full disk, a blackout, and each disk replaced in turn.

**Not covered:**

- A failure does not repeat. The checker's seed fixes its faults, but not their timing.
- Nothing fails each call of a save, a sweep or a setting aside in turn. A fault falls between two such calls only by chance.
- A disk that turns read-only under a running node, and a sync that fails once and then succeeds.
- Writes that are reordered otherwise than ext4 does it.
- The checker's faults of disks need root and loop devices, and are left out without those.
