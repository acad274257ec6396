# Ten million sites, on the way to a hundred million

> Ten million sites on 64 machines, three tries at a hundred million on 496, and how a node's load grows with the gang.

**The questions that need separate machines.** Do 64 machines of one core and 4 GiB answer ten million sites within 60 s of the upload? One machine of 32 cores cannot say, since it has neither their cores nor their network.
And if they do, how few hold a hundred million, how long does a later point take there, and does an evaluation outlive a zone?
Does a node's load stay the same from a million sites on 24 nodes to four million on 96? Our own machine has too little memory to spare for 96.

**A hundred million sites gave no answer** until [a second try](#a-second-try). They were uploaded and ordered, but [the evaluation ran out of memory](#a-hundred-million) on 448 machines and on 496.

## Ten million

The sites are those of `tests/millions.py` with seed 1, shuffled. The upload took 10 to 12 s. The times run from its end to the saved answer, on nodes that had just been started, with `quick` builds.
Each row had other machines, which differ by up to a factor of two, so **no row shows what a change gains by itself.** [The raw lines](../runs/results/hundred-million.txt) lack the first row's.

| Build | First point, s | A later one | Core-seconds of the first | MiB: the median node | the fullest |
|---|---|---|---|---|---|
| 3b9f3e80, with the first two changes [for memory](memory-a-site.md) | 68; 88 under a profiler of the heap | 44 | 2,097 | 1,818 | 3,134 |
| 19572719 | 102, traced | 55 | 1,882 | 1,813 | 2,597 |
| with [the hosts spared](where-a-gang-waits.md) and spread | 62, traced; 67 | | 1,845 | 1,748 | 2,512 |
| ce8ef354, likewise spread, with 46 probes | **38** | 25 | 1,158 | 1,761 | 2,247 |

So one run of six met the target, and it is the only one of the last build. **Its machines had newer processors than the others.** All answers were within 8e-12 of the exact one.
With the third build, a zone of four nodes was killed 25 s into an evaluation whose sites were ordered already. It ended after 64 s with the same checksum, and 3,128 MiB on the fullest node.

- **The search for predictors went beyond what its node had been sent.** The node then made those cells from all their sites. One patch took 10.7 s, and the fullest node gained about 220 MB of basis late in its regressions.
  On 2.5 million local sites, regressions of level 3 chose details eleven hops away, where six are sent. Above that level, in a dataset of over 2^20 sites, twelve hops are now sent and the search stops there. The longest patch then took 5.0 to 5.7 s, and the bound did not move.
- **One node decides.** In the slow runs the median node was busy for 40 to 46 s, and one for 81 to 88. Only the finest patches can be lent. The first group hosted every top level, and a node with a branch, which takes 6 to 14 s, had as many sites as the rest.
  With the hosts side by side and spared, and the branches counted, the busiest had 50 s to the median's 40.
- Ordering the sites takes 5 to 7 s there, with the end of the run.

*Not built:* branches in two tiers. The rotations and the moments of a top cell are taken from all its sites, so its node would still go through them. By a count that spares a third of a branch.

### The exact value

`tests/millions.py` kept every frequency's matrix, which would be 630 GB for a hundred million sites. They are banded, and analytic in the mean of two radii, so it now interpolates their diagonals from 26 nodes.
On 300,000 sites the two ways agree to 4e-16 in the log-likelihood, and 5e-13 in the values. Without writing the file, ten million take 18 s, and 99,995,088 take four minutes and 4.5 GB. With seed 1 their log-likelihood is -28675299.453795277.

## A hundred million

`cholla plan` refuses 400 nodes and accepts 410. But at ten million its figure was the median node's, and the fullest had 1.3 GiB more once a zone was lost. With that added it takes 630 nodes, so I asked for 672, in sixteen zones.
Only 500 machines could be had. So I took the plan at its word, with 448. When that failed I tried once more, on 496 fresh nodes with `--receive-budget 192MiB` and no huge pages.

Both runs had 99,995,088 shuffled sites of seed 1, and a `quick` build of 3b8d252e. The storage quota was 50 GiB, and `--failure-timeout` was 15, since this network delays the first packet between two machines. No node was lost.

| | 448 machines | 496 |
|---|---|---|
| seconds to upload 6.0 GB | 36 | 34 |
| to order the sites | 28 | 23 |
| from the upload until the first attempt was stopped for memory | 106 | 103 |
| until the second was too, and the evaluation **failed as `too_large`** | 162 | 159 |
| GiB at a node's peak, by `cholla plan` | 2.63 | 2.49 |
| on the median node | 2.55 | 2.70 |
| nodes that reached their ceiling of 3.34 GiB | 44 * | 55 |
| millions of sites: a node's share | 0.22 | 0.20 |
| held by the median node, and by the fullest | 1.04, 1.94 * | 1.39, 2.81 |
| such nodes that the refusal asked for | 676 | 763 |

The figures with a star were read about 20 s before the end. No attempt was seen past 28% of its progress.

**The target is missed.** With no answer there was nothing to check against the exact value, no later point to time, and no evaluation to destroy a zone under.
Whether 672 or 1,000 machines would do is unknown, and the refusal's figure is only an estimate.

- **`cholla plan` and admission accept a cluster that is too small.** They were within a tenth of the median node, but one full node stops the attempt.
- **A node holds far more sites than is counted.** Admission allows 400,000 beyond its share. The median node had two to three times that, and the fullest four to six.
- *Wrong guess:* that a tenth more nodes, and the two settings, would relieve the fullest. More nodes filled, and the median rose. I changed the three together, so I cannot say what each did.

The cause was [found later](confined-search.md). At the time I had only this. In the order of their ids the full nodes come in runs, so it may lie in certain regions of the rings. The waits that were reported were mostly for near pairs.
I would look first at whether those tasks make cells from their sites, as the search for predictors did at ten million. ce1ec9f5, which these runs lacked, mends one such case with kept predictors. I do not know whether it matters here, where none are kept.

For a later try: with the range at 0.101 and the nugget at 0.0995, the exact log-likelihood of the same values is -28676004.266593844.

## From a million on 24 to four million on 96

`bench/growth.py --seed 1 --server ...`, on the same kind of machines, one run each. Each cell has the median node and then the fullest, first on 24 and then on 96. The target is a growth of at most 30% on every node.
The build is 19572719, but the rows with a star had a later one on 96, which favours them.

| Model | MB resident | MB sent | Thousands of sites held |
|---|---|---|---|
| plain | 771, 974; 804, 1,036 | 144, 211; 125, 275 | 231, 311; 274, 430 |
| known noise | 741, 974; 745, 1,107 | 129, 188; 135, 238 | 233, 291; 274, 406 |
| nested | 968, 1,186; 1,050, 1,517 | 160, 221; 189, **417** | 246, 377; 291, 422 |
| two rows a station * | 789, 955; 860, 1,101 | 157, 194; 176, **322** | 500, 614; 532, 754 |
| four replicates * | 815, 1,132; 914, **2,117** | 171, 239; **235**, **486** | 264, 537; 293, **2,003** |
| anisotropic * | 799, 899; 902, 1,164 | 146, 241; **195**, 311 | 228, 315; 297, 422 |
| sphere | 905, 1,228; no answer | 233, 342 | 358, 864 |

**The target is missed.** The fullest node's memory grows by under 30%, except with replicates. But the node that sends most grows by 27% or more.
With replicates, one node holds two whole replicates at either size. I suspect the span that has the end of one and the start of the next, but have not looked. Covariates and logarithms were not run at this size.

**Four million sites on the sphere gave no answer in three tries,** the longest of about two minutes. Two million, on local nodes, show the likely cause. The bound's term `passes` was 4.8 tolerances, where the probes' was 0.03, so the attempt went on to the precise forms, whose cost is quadratic.
3b9f3e80 does the same, with 2.3 tolerances. I have not found why that term has doubled.

Several runs were lost to my own scripts, which wiped the nodes while one was under way, or started empty nodes before the last cluster had gone.

## What is left

- Each node holds 3 to 4 bytes for every site of the dataset, by a profile at ten million.
- Draws, and leaving out whole sites, still load every row on every node.

## A second try

**The questions that need separate machines.** With [the search confined](confined-search.md), [predictors in pieces](predictors-in-pieces.md) and [digests in groups](digests-in-groups.md), do 496 machines of 4 GiB hold a hundred million sites?
How long do a first and a later point take, do a fit and a map end, and does an evaluation outlive a zone? One machine holds twelve such nodes at most. So a quarter of the sites go first, on 124 machines.

### A quarter, on 124 machines

`bench/hundred_million.py` with 24,998,772 sites, `quick` builds with a sampling profiler of the heap, and the nodes' default settings, in sixteen zones. Each figure is of one run. [The client's lines](../runs/results/quarter-of-a-hundred-million.txt).

| Step | Seconds | Off by | MB live: the median node, the fullest |
|---|---|---|---|
| the upload | 15, 12 | | |
| a first point, of which ordering took 10 | 50 | 3e-11 | 1,586, 2,135 |
| later points, on predictors in pieces | 24, 21 | 2e-11, 5e-11 | 1,384, 1,813 |
| another, with a zone of eight killed after 6 s | 37, with no retry | 9e-12 | |
| the next, on the 116 that were left | 24 | 4e-10 | |
| a whole fit with standard errors, in the second cluster | 164: 21 for its start, and then 64, 42 and 37 | every estimate within 1.2 standard errors of the truth | 2,210, over 2,476 |
| a map of a million cells | **failed as `too_large`, in both clusters** | | 2,600 to 2,950, 3,300 |

The fit took 3.7 more than the truth in twice the log-likelihood, with four parameters.

| A later point, traced: seconds | Half of the machines had ended | 90% | The last | In tasks | Waiting before them |
|---|---|---|---|---|---|
| the basis | 2.6 | 3.2 | 3.3 | 0.4 | |
| regressions | 10.4 | 11.1 | 11.7 | 7.4 | 0.8 |
| probes | 11.9 | 12.0 | 12.1 | 0.7 | 2.7 |
| packages | 13.8 | 13.9 | 14.0 | 0.9 | 0.8 |
| products | 16.5 | 17.1 | 18.0 | 2.7 | 0.1 |
| the check | 18.7 | 18.8 | 18.8 | 0.5 | 0.5 |

That point took 20.5 s. Its tasks, spread evenly, would take 10.3, which is the limit for this arithmetic. The last tenth of the machines had 1.09 times the mean's regressions, and 1.30 times its products, so they were last for having more to do.
Over a later point a core spent 54% in tasks, 3% in the node's other threads, 10% in the kernel and the network's tunnel, and 29% idle. Other guests took 4%, and the disk none. Over the first point it was 47, 5, 12 and 32%.

### What the quarter showed

| Fault | Cause | What was done |
|---|---|---|
| The first cluster's fit ran out of memory, with 2.8 GB live on the median node | Shares follow the measured rates, so a node's stretch of the order moves by about its own length. It kept the moments and rotations of every stretch that it had had: about 1,100 MB, where one takes 300 | Above 2^21 sites a node drops its basis once its stretches cover 1.5 shares. The second cluster's fit then passed, but that cluster had also run nothing before it |
| The first map had 1,035 MB of solutions on one node | A node collected the surroundings of all its targets at once | [Rounds](digests-in-groups.md#rounds) |
| The second map had 1,132 to 1,233 MB | Each round's tile was held for its inspection at the end | It is inspected and freed when the next round begins. **That is tested only in the simulator** |
| In three of four attempts at a map the gang stood idle for 35 to 50 s, at the near pairs of the upper levels | Found only at the full size, below. *Wrong guess:* that homes had to make records again | *Failed:* to let a new home seek a piece's cells at its readers. The wait was still 40 s. It is in "Bound what a node of a large gang holds when its share moves, and in a map", and was taken out again |

*Wrong guess:* that steps 4 to 6 of [the list](confined-search.md#what-a-site-still-takes) would be needed. A plain point has 1.4 to 1.6 GB live, and what filled the nodes was none of those. They are not built.

### The full size

99,969,786 sites: the rings of `--sites 100000000` less the outermost, since those are 1,412 rows over the limit. Two of 496 machines never got their files, and the gang took 491 of the rest. The build is that of "Let a group's frame cover its members' fourth coordinates", with the profiler.
It took 207 core-hours. [The client's lines](../runs/results/a-hundred-million.txt).

| Target | Result | MB live on 467 nodes: the median, 90%, the fullest |
|---|---|---|
| the exact answer within 120 s of the upload | **Met: 110 s,** of which ordering took 33, after an upload of 37. One attempt, off by 9e-12 | 1,972, 2,171, 2,600 |
| a later point within 30 s | **Missed: 224 s,** off by 1e-11, on predictors in pieces. The next had taken 109 s and was not finished | 1,582, 1,841, 2,157 |
| a lost zone, a fit, a map | **Not run.** The time went on waiting for the two machines, on the refused upload, and on looking into that point | |

The first point's tasks took 22 s on the mean machine, which is the limit for this arithmetic without the ordering. A core spent 21% of the 110 s in tasks, 4% in the node's other threads, 12% in the kernel and the tunnel, and 57% idle. Other guests took 5%.
No point was traced, so there is no table by phase. By its progress, the tasks began after about 45 s, and the regressions ended after about 90. The most resident was 2,918 MiB.

**Why the later point was slow.** Its tasks took 12 s on the mean machine, and the gang then stood idle for 190 s, waiting for the coarse matrix's nodes.

- Members began up to 15 s apart, as their fetches of the predictors show. A node keeps the notes for a run that it has not begun for only 5 s. So an early member's first questions were lost.
- An engine that gets nowhere for two ticks asked again only the one node that it had waited for longest. The answer ended the quiet, so it never came to asking all. That is half a second for each owner.
- A node of the coarse matrix reads every branch. 382 branches make 191 s. The quarter's 96 make 48, which was the wait of its maps, whose members fetch their targets first. A first point escapes, since ordering ends for all at once.

An engine now asks all once it has asked single nodes four times. In a test with 100 owners that takes under 20 ticks, where it took 199. **It has not been run on separate machines.** Without the wait that point would have taken about 35 s, so the target would probably still be missed.

### Admission

The surroundings that it allows for now stop at 800,000 sites, and the tables over the whole dataset count 3 bytes a site, as measured. Above 2^21 sites a gradient and a map are priced by their own phases, in which the near pairs are gone.
For the quarter it sets aside 2.1 GiB with a gradient, which is the median node's live memory. The fullest tenth have at least an eighth more. They take that from the receive budget, of which no node used over 210 MB.
For a hundred million on 496 it sets aside 2.25 GiB of the 2.58 that such a machine has for runs. Nine nodes in ten had less live, and the fullest had 2.54. **Its 2.30 GiB with a gradient is probably too little:** on the quarter a gradient added 0.6.

## A third try

**The questions that need separate machines.** Now that an engine asks all its owners again, how long does a later point of a hundred million sites take on 496 machines? Does it outlive a zone?
Do a whole fit, and a map of a million cells, end within the memory that admission sets aside? The quarter has answered what it can: each of its faults grew with the gang or with the dataset.

It ran a release build of a30d9597 with the default settings, on 99,988,764 sites and 496 machines in sixteen zones, and took 266 core-hours. Each figure is of one run. [The client's lines](../runs/results/a-hundred-million-again.txt).

| Target | Result | Off by |
|---|---|---|
| the exact answer within 120 s of the upload | **Missed: 164 s,** after an upload of 41. The ordering began after 28 s, and took 44. One member was lost | 4e-12 |
| a later point within 30 s | **Missed: 52, 67 and 66 s,** the last of them traced | 1e-13, 1e-11, 1e-11 |
| a lost zone outlived | **Met, but by a second attempt:** 168 s. The zone's 31 machines lost their power 51 s into a later point. Two nodes then rose to 3.2 GiB, and the attempt was stopped for memory. The next ran on 439 | 5e-12 |
| a map of a million cells | **Missed.** Two attempts were stopped for memory, and the third was cancelled after 540 s in all | |
| a whole fit | **Not run.** For two minutes the client could not open it, and the budget then did not allow for it | |

The wait of 190 s is gone. After the plain points the median node had been at 2,292 MiB resident, and the fullest at 3,151.

### Every member asked the leader for every part

A run lists at most eight parts of its dataset, to keep the members' assignments short. But each member then asked the leader for the whole list, before every run. By a count that is 100 kB for 400 parts, and 50 MB for the gang, from one core that has its own share of the work.
A read is given up after 2 s and asked again. So in four of the five points the leader lost its office, up to six times, and it did not keep it for the last two minutes of the map.
By their fetches of the predictors, the last members of the later points began after 20, 45, 31 and over 50 s. That is probably also why the second try's members began 15 s apart.

A stored form needs only the number of rows in each part. **A node now takes those from a form that it already has, or else from its parent in the gang's tree** (`node/src/datasets/lengths.rs`). Only the root asks the leader, and any member that its parent leaves waiting for 10 s.
On five local nodes, two points ask once. **It has not been run on separate machines.**

| Other ways | |
|---|---|
| A query for only the lengths | 2 kB for each member. But a leader of an earlier release would not understand it, so it needs a new format. |
| The lengths in the attempt | No call at all, but they would be in the ledger and in every assignment, for every point. |

A later point's tasks take 13 to 14 s on the mean machine. In the traced one, half of the machines had ended their basis after 22 s, and the last its regressions after 53. Probes, products and the check followed within 7 s of that.
The quarter's, with the same share for each node, took 20.5 s in all. So **about 30 s is a guess for a gang that begins together,** and the target may still be missed.

### A fit could not be opened

The node that takes the request checks the options on a sample, for which it fetches every part. That took 28 s, and a client tries the next node after 5 s or 15 s, so it never got an answer. On the quarter it took about 12 s.
Above 2^21 rows, the check is now left to the driver after 3 s, as it already was on a node without memory for it. Bad options then fail the fit, and not the request.
An anisotropic model without a `centre` still reads all the rows before it answers, so give it one at such a size.

### The map

| MiB resident | The median node | 90% | The fullest |
|---|---|---|---|
| at the end of the first attempt's regressions | 2,450 | 2,660 | 3,240 |
| in its rounds | 2,760 | 2,950 | 3,350 |

So [freeing each round](digests-in-groups.md#rounds) works: the median node stayed level for the last 40 s, where on the quarter it grew until it was full. But that leaves under 400 MiB on a tenth of the nodes.
The first attempt lost five members that were alive: three for slow links and two for silence. The second lost three. Their heirs are probably the few nodes that filled, but the logs do not name them.
Six of those eight were lost in the first 45 s of an attempt, while the members were preparing. So the map may pass now, or may need more machines. **Admission accepts it, and that is not mended,** since no run says where the limit is.

## A fourth try

A release build of ed0e8cf2 took the same sites on 499 machines, once, straight after [the main job's runs](../runs/where-the-time-goes.md#the-final-program) on the same cluster. [The client's lines](../runs/results/a-hundred-million-at-last.txt).

| Target | Result | Off by |
|---|---|---|
| the exact answer within 120 s of the upload | **Missed: 141 s,** after an upload of 68. One member was lost | 4e-12 |
| a later point within 30 s | **Missed: 112 and 47 s** | 9e-12, 5e-12 |
| a whole fit | **Missed.** It now opens, and found its start in under a minute. But its first evaluation, with the gradient, had not ended 505 s after the opening, and we stopped | |
| a map; a lost zone | not run again | |

So the guess of 30 s was wrong: a later point's tasks alone took 16 to 18 s of the mean machine, and the gang was idle for 54 and 76% of the time. In the slow one, the gang waited for one member's basis for at least 12 s, and then for another's near pairs for at least 24.
The fit's evaluation showed no progress throughout. After about 440 s it was preparing its data again, so it had probably begun anew. One node that we looked at had 3.5 of its 3.9 GiB in use, and another did not answer a query within 15 s.
We suspect a lack of memory for the gradient, but no trace was kept and no cause is known.
