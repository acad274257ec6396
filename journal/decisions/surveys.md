# Surveys of the slow tail, and second opinions at full size

> How often an evaluation is slow, what units cost, and why the default method changes at 6,000 sites.

## The problem

The twelve analysts of `bench/institute.py` meet nine datasets a run, which is too few to say how often an evaluation is slow. They have no known noise
and no solid layout. And at 800,000 sites no script held an answer against a second one, since all double does not fit there.

## What we built

[`bench/tail.py`](../../bench/tail.py) surveys drawn cases on one thread each. The scripts for separate machines are listed in [docs/scale.md](../runs/separate-machines.md).

| Choice | Why | The alternative |
|---|---|---|
| A few consecutive points from anywhere on a path, in one fit | A fit learns from its earlier evaluations, so first and later points differ. | A whole path has about a hundred points. |
| A refusal or a timeout counts as beyond every limit, with the points that it skips | Dropping them would flatter the worst cases most. | The limit must then be ten times the median; the script says when it is not. |
| The limit is in processor seconds | On a shared machine the wall time was up to five times that. | |
| The referee takes each point in a new fit | It then shares nothing that the first fit has kept. | One fit would be quicker. |
| Only the method that was not tried first is forced | Forcing the same one would compare a run with itself, and count the machine's noise as a miss. | |
| Analysts upload mirror images of three datasets | The files differ and are equally hard, an image takes 2.5 s where a new dataset takes a core a minute, and their fits must reach one maximum. | Twelve new datasets. |
| Answers are saved, and `referee.py` can check them later | A second opinion costs as much as the answer, and a large cluster is dear. | |

## What they show

There were 80 cases of 50,000 sites from seeds 92000 to 92007, with two points each, on one node of 4 GiB. The work between the two commits knew these cases,
so the second column is no test on fresh seeds. Every answer had a second opinion, and none was wrong.

| | 04f2766 | 92482e3 |
|---|---|---|
| the limit, in core-seconds | 30 | 45 |
| points answered, of 160 | 105 | 148 |
| refused as `too_large` | 25 | 0 |
| median, in microseconds a site | 224 | 130: 152 at first points, 98 at later ones |
| within 3 times the median | at least 66% | 82%; 91% without cubes and boreholes |
| within 10 times | at least 66% | at least 92%; 98% without them |
| cases within 2 times in any units | 0 of 5 | 0 of 7 |
| the chosen method within 1.25 times of the better | 24 of 40 | 29 of 40 |

**Cubes are most of what is left:** 2 of their 16 points are within 3 times. Slabs and boreholes have 10 of 16 each.

**Units still matter.** The promise is relative, so a log-likelihood of a thousandth a site leaves a thousandth of the usual room. The best of seven cases then took 2.7 times
as long as in its cheapest units. Three passed 40 core-seconds, and one was refused for lack of memory.

On 300 fresh cases at 62a2222 the shares were 83% and 92%: see [the results](../runs/results/tail.md).

## The size at which the default method changes

Half of the first survey's wrong choices were at 6,000 and 9,000 sites, where the whole factor was quicker. *Wrong guess:* that moving the threshold to 10,000 would mend them.
These are core-seconds for ten new cases together, on one thread, at cf03f33.

| Sites | Multiscale | Whole factor | Multiscale with a gradient | Whole factor with one |
|---|---|---|---|---|
| 4,500 | 3.4 | 3.6 | 5.9 | 7.9 |
| 6,000 | 6.6 | 4.9 | 8.8 | 9.5 |
| 8,000 | 9.4 | 7.5 | 15.4 | 21.2 |
| 10,000 | 11.6 | 13.4 | | |
| 12,000 | 16.6 | 19.8 | | |

A higher threshold would save a plain evaluation 0.2 s, and slow every fit. And case by case, the ratio of the two methods' times spans a factor of four or more at every size.
So no threshold is right for 95% of cases, and it stays at 6,000. A better choice would have to look at the point.
