# Points that are submitted together

> Points that are submitted together share their predictors; whose turn it is.

**Problem.** We accounted for the core-seconds of twelve fits of 800,000 sites on 28 local nodes (`bench/analysts.py --sites 800000,800000,800000 --seed 5 --warmup 30 --seconds 110 --drain 1 --verify 0`, 3b9f3e80, one run).
Of the 3,166 that finished evaluations held, tasks had 2,941, traffic and preparation 105, and waiting 86.

*Wrong guess:* that the loss was idle nodes, and that a second fit on each node would fill them. There was 3% to fill. The losses were these:

- **All thirteen evaluations chose their own predictors.** An evaluation learnt only from what had ended when it was submitted, and a first simplex is submitted at once. So is a grid, or the points of a finite difference.
- **Four fits had no answer after 140 s, while five had two.** Memory allowed seven gangs of four. A fit's turn counted from when its last run *began*, so one that had run for a minute went before one that had waited for nearly as long.

## Who learns from whom

| Option | Verdict |
|---|---|
| From the latest that has ended when the run starts | The bits would depend on the gangs and on any losses. Members and heirs must also agree on which that was. Not built |
| Each from the one before | No two points of a fit could run side by side. Not built |
| **A point that would be an anchor awaits the nearest one ahead of it that is to be one** | Settled at submission. A point that has kept predictors awaits nothing |

The ledger knows only a `seq` in the demand, and holds the point back until that outcome shows. Each member then reads the same saved experience. If the awaited point failed, the other runs as it would have.
While any member has another build, nothing awaits.

Processor seconds for 70,000 sites on one node, in single runs that went side by side on a busy machine. The simplex has steps of 0.3 in the logarithms. The grid has three ranges from 0.7 to 1.4 times the truth, and two nuggets.

| | Before | After |
|---|---|---|
| medium, five points of a simplex | 36.5 | 23.0 |
| medium, six of a grid | 43.7 | 29.6 |
| cities, simplex | 35.8 | 32.6 |
| cities, grid | 58.6 | 46.1 |

At 30,000 sites of cities the simplex gained nothing (18.4 and 18.2), and a grid of twelve a tenth. The point that raises the smoothness of cities still becomes an anchor.

**What it costs.** On a cluster with room for every point at its useful width, a first batch now takes a first point's time and then a later one's, where it took the first alone.

## Turns

The leader now remembers when each fit last had an answer, and its turn counts from then.

Strict turns have a price of their own. Each point then goes to whichever gang is free next, which must order the sites and make the basis again. On separate machines a later point of 100,000 sites took 1.2 to 1.35 times as long just after its gang had changed.
So a fit that waits is *patient* for one and a half times as long as its evaluations usually take, and meanwhile displaces no fit that is between two points. This is *delay scheduling* (Zaharia and others, 2010). A fit's first point is never patient, and nor does patience matter where both runs fit.

In the unit test, twelve fits each need three of 28 nodes. Of 330 runs, 82 went to other nodes than their fit's last, where all did before. The longest wait rose from 1.9 runs to 2.2.

On real nodes, five fits of 80,000 sites shared four that each had room for one, for 75 s. The sites were ordered 10 times against 33, and a later point's tasks took 3.3 core-seconds against 3.6; the builds also differed in their arithmetic.
But the slowest answer took 26 s against 14, since patience then went by the last evaluation, which may be an anchor. It now goes by the shorter of the last two, or by half the first. In one run of that, on a less busy machine, 59 later points took 12 orderings, and the slowest 16 s where the median was 4.5.

## What it came to

With all this and the same day's cheaper arithmetic, 34237c87 ended 31 evaluations in a window of 150 s, or 744 an hour, and was 8% idle. The first run had ended 13 in 110 s, or 425 an hour.
These are single runs on two machines of one kind, and both are of first simplexes only.
