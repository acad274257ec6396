# The far field against fd1a3f4

Commit 24740d5 against fd1a3f4, taking turns, on 16 one-thread nodes of a 32-core AMD EPYC virtual machine that ran nothing else.
None of these seeds was used in tuning.

## Drawn cases of 50,000 to 150,000 sites

    python3 bench/institute.py --data FOLDER --seed SEED --seconds 90 --drain 30 --check-seconds 30

| Seed | Commit | Evaluations an hour | Answered, unfinished | Second attempts | With a second opinion | Idle | Moved, GB | Peak of a node, GB |
|---|---|---|---|---|---|---|---|---|
| 2001 | fd1a3f4 | 502 (400 to 604) | 12, 8 | 1 | 10 of 12 | 11% | 0.1 | 3.3 |
| | 24740d5 | **3,530** | 99, 3 | 4 | 25 of 101 | 6% | 6.3 | 3.6 |
| 2002 | fd1a3f4 | 580 (483 to 678) | 15, 8 | 1 | 13 of 15 | 18% | 6.3 | 2.7 |
| | 24740d5 | **2,657** | 75, 3 | 0 | 45 of 77 | 6% | 6.5 | 3.3 |
| 2003 | fd1a3f4 | 482 (383 to 582) | 11, 9 | 4 | 11 of 11 | 17% | 1.3 | 2.9 |
| | 24740d5 | **4,050** | 108, 5 | 1 | 86 of 116 | 3% | 3.9 | 3.6 |

That is 7.0, 4.6 and 8.4 times. The range in brackets counts unfinished evaluations as nothing, and as if they ended at once; against its
upper ends the gains are 5.8, 3.9 and 7.0. None was refused, and no answer was further from its second opinion than 0.05 of their bounds.

- Time ran out before half of the new answers had a second opinion. Most of those opinions are the same program's, on rotated sites.
- **In every run, on both commits, some evaluation had not ended after 130 s.** So these runs show no gain for the hardest cases.

## The older benchmark, of 8,000 to 40,000 sites

    python3 bench/analysts.py --seconds 25 --warmup 10 --verify 1 --seed SEED

| Seed | fd1a3f4, an hour | 24740d5 | Moved, GB |
|---|---|---|---|
| 2101 | 25,050 | 29,613 | 1.5 and 2.8 |
| 2102 | 28,937 | 29,032 | 1.4 and 2.6 |
| 2103 | 26,633 | 31,778 | 1.3 and 3.3 |

It is no slower; the gain is within the noise. It moves about twice the bytes, probably because the check has twice the probes.

## Whole fits: 97308f9 against fd1a3f4

16 one-thread nodes on a 32-core AMD EPYC virtual machine that ran nothing else. The commits took turns, each seed once on each, both driven by the newer commit's script.
The range counts unfinished work as nothing, and as if it ended when the run did; the figure before it, and the geometric mean, count half of that.
Attempts and bytes are those of saved evaluations only. Second opinions are the other commit's answers at the same point, or the newer commit's on rotated sites.

    python3 bench/institute.py --fits --data FOLDER --seed SEED --seconds 110 --drain 25 --check-seconds 30 --binary PROGRAM --referee NEWER

fd1a3f4 finished no fit, so its rate is only the script's credit for unfinished work, and the ratio is not measured.
The newer commit's lower end over fd1a3f4's upper end is 1.8, 2.7 and 2.9.

| Seed | Commit | An hour (range) | Geometric mean of analysts | Answered | Unfinished | Refused or not converged | Wrong | With a second opinion | Largest gap, of the bounds | Evaluations by attempts | Idle | Moved, GB | Peak of a node, GB | Median, s | Slowest, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 91001 | fd1a3f4 | 146 (0 to 293) | 12 | 0 | 12 | 0 | 0 | 0 of 0 |  | 1: 4 | 28% | 1.4 | 2.05 | 147.6 | over 148 |
| 91001 | 97308f9 | 598 (529 to 667) | 33 | 20 | 7 | 0 | 0 | 20 of 20 | 0.02 | 1: 60 | 16% | 2.2 | 2.73 | 40.1 | over 148 |
| 91002 | fd1a3f4 | 146 (0 to 293) | 12 | 0 | 12 | 0 | 0 | 0 of 0 |  | 1: 6, 2: 3 | 30% | 2.8 | 3.08 | 147.5 | over 148 |
| 91002 | 97308f9 | 862 (801 to 924) | 52 | 28 | 9 | 0 | 0 | 28 of 28 | 0.027 | 1: 73 | 22% | 3.3 | 1.71 | 40.1 | over 147 |
| 91003 | fd1a3f4 | 146 (0 to 293) | 12 | 0 | 12 | 0 | 0 | 0 of 0 |  | 1: 9, 2: 4 | 28% | 2.9 | 2.96 | 147.4 | over 148 |
| 91003 | 97308f9 | 893 (862 to 924) | 61 | 30 | 7 | 0 | 0 | 26 of 30 | 0.031 | 1: 75 | 20% | 4.2 | 2.16 | 45.4 | 145 |

Analysts with no answer in the whole run:

| Seed | Commit | Analysts | Case | Layout | Sites | Smoothness | Nugget, over the variance |
|---|---|---|---|---|---|---|---|
| 91001 | fd1a3f4 | 12 | all | | | | |
| 91001 | 97308f9 | 3 | drawn-91001-7 | slab, standardized | 104,234 | 0.61 | 0 |
| 91001 | 97308f9 | 1 | drawn-91001-2 | roads | 146,232 | 0.83 | 0 |
| 91001 | 97308f9 | 1 | drawn-91001-6 | sphere | 117,769 | 2.50 | 0.006 |
| 91002 | fd1a3f4 | 12 | all | | | | |
| 91002 | 97308f9 | 1 | drawn-91002-7 | slab | 72,647 | 1.06 | 0.006 |
| 91003 | fd1a3f4 | 12 | all | | | | |
