# Separate machines

> Up to 1,000 machines, and the forecast.

The first part is of the whole tile factor, on up to 473 machines. [The next](#with-the-multiscale-method) is of what came of it, on 512, and then on [1,000](#a-thousand-machines).

One-core, 4 GiB virtual machines (AMD EPYC with AVX-512). Their traffic goes through tunnels that use that one core, and
machines differ by up to a factor of two. Each figure is one run, some on fresh memory. The twelve fits are `bench/analysts.py
--server ... --sites 50000,50000,50000`; single evaluations were posted to the API by hand with `nodes` and `tile`, on `cholla simulate --seed 1`. Raw: `bench/results/separate-machines-cholesky*`.

**1,000 machines could not be had:** 473 started. They formed a cluster within a few seconds of their processes starting.

## 800,000 sites

Cities case, commit 35ea12a, two evaluations at once on 225 machines each. The dense limit there is about 110 minutes.

| Tile | Time | Log-likelihood | Bound | Moved | Idle | Peak receive | Peak memory |
|---|---|---|---|---|---|---|---|
| 512 | 223 s | -245719.012131 | 2.0e-9 | 1.67 TB | 84% | 512 MiB | 2.3 GiB |
| 384 | 227 s | -245719.012150 | 2.0e-9 | 1.62 TB | 84% | 512 MiB | 2.1 GiB |

The tile size changes the order of the sites too. The two agree to 8e-11. Time in the network's code counts as idle.

## One evaluation, medium case

| Sites | 16 machines | 64 machines | 256 machines |
|---|---|---|---|
| 50,000 | 11.6 s | 10.2 s; all double 46.6 s, agreeing to 5e-11 | refused |
| 100,000 | 33.1 s | 22.5 s | refused |
| 150,000 | not run | 40.2 s | refused |

Left to itself, a cluster of 72 gave 50,000 sites 49 nodes and took 9.0 s.

## Twelve fits at 50,000 sites

| Machines | In flight a fit | Evaluations an hour | Median, slowest | Refused | Survived a loss |
|---|---|---|---|---|---|
| 72 | 1 | 2,151 | 62 s, 117 s | 0 | 0 |
| 473 | 1 | 4,609 | 9.4 s, 42 s | 0 | 3 |
| 473, one destroyed | 1 | 4,383 | 10.3 s, 48 s | 1 | 5 |
| 471 | 6 | 17,364 | 50 s, 128 s | 7 | 11 |

The dense limit of 473 machines is about 4,700 an hour. With one point in flight a fit is bound by latency, and more machines
would not help.

## What failed: silent links

Only the two destroyed machines were ever evicted. But in thirteen minutes the leader took a member out of a gang 49 times, because
another member could not reach it for over four seconds. Two of those in one evaluation refuse it. So **every gang forced to 256 or 472
machines was refused within eight seconds,** among them the 150,000-site run that was to lose a machine on purpose, and so were 2% of
narrow ones under load. No answer was wrong.

The machines' host reported dozens of silent pairs at the time, and warns of delays of seconds above 256 machines; the
two gangs of 225 that ran first lost nothing. So the links were probably dead. That is not proved, and it does not excuse the
design: both ends were alive, and a cut link should cost time. The cure is to pass notes and copies through a third member when a link is
silent, and not to count a cut as a lost node. [That was built afterwards](../decisions/silent-links.md).

## The forecast

`forecast/` adds a node's share of the arithmetic, its share of the bytes, and a chain of columns. It was fitted to runs of up
to 400,000 sites on up to 72 machines. On runs that it was not fitted to:

| Run | Forecast | Measured |
|---|---|---|
| 100,000 on 16 | 31.7 s, 28 GB | 33.1 s, 26 GB |
| 50,000 on 49 | 9.7 s, 16 GB | 9.0 s, 15 GB |
| 50,000 on 64, all double | 42 s, 142 GB | 47 s, 136 GB |
| 800,000 on 225 | **428 s**, 2.2 TB | 223 s, 1.7 TB |

So it is within 11% near its data and nearly twice too slow at full size, where more of the chain vanishes than it assumes. It
knows nothing of the parameters: the strong case keeps twice the bytes of the medium. And where memory forces a wider gang than
it would choose, it takes the narrowest that fits, which can be far from the fastest.

## What stands between this and twelve fits in twelve hours

That takes one evaluation every 24 s from 512 machines. Two at once in 225 s is one every 112 s, so 1,800 evaluations would
take about 56 hours (a forecast, from the one run). Fits of 42 to 81 evaluations, as our optimizer needed at 5,000 sites, would take 16 to 30.

The arithmetic is not in the way: it is about 2,500 core-seconds by the model, or 5 s of the cluster. Each evaluation moves
1.7 TB, which is about 42 s of the whole cluster's network. So bytes must fall by half or more, and gangs of about 130 must be kept busy:

1. *Send only the strips that a reader uses,* and far tiles in low rank.
2. *Deal consecutive columns to one node.* Every row now crosses the network at every column: 30 ms a column on 72 machines.
3. *Order each level so that consecutive tiles are far apart,* and let a chain pass over columns known to be empty.

## Bookkeeping at size

A fit of the 209,631 CO2 sites on 3 nodes of 8 threads was 85% idle, at 56 to 96 s an evaluation. Of 91 million updates 99.8% were
skipped, but each was still looked up three times under the node's one lock. Tiles now grow with the matrix (384 from 120,000 sites, 512 from
200,000), and a scouted tile asks about its inputs only once its scout has reported. The engine still visits every skipped
update once for its scout, and that will limit nodes with many cores.

On 4 nodes of 4 threads the same points then took 20 to 26 s, at 21 to 37% idle. **The fit did not finish:** it was stopped after 24
evaluations and 25 minutes on a shared machine. It had started from a poor guess (variance 1,590), and was reaching points where the nugget is
most of the variance. There the factor is nearly dense, and an evaluation took 44 to 293 s; two needed a second attempt.
With the multiscale method and a rehearsed start it takes ten minutes: see [optimizer](../decisions/optimizer.md#all-of-co2).

## With the multiscale method

[The runs](separate-machines.md). I had meant to cut the whole factor's bytes by half, in the three ways above. Not sending a factor at all
([multiscale](../decisions/multiscale.md)) cut them from 1,672 GB on 225 machines to 18 GB on 42, so none of the three was built. With relays round silent links, no gang of 256 or 511 was refused.

**The goal of an evaluation every 24 s from 512 machines is passed:** twelve at once take 43 s each, which is one every 3.6 s. That is from
under three minutes of running, near the true parameters, and not from whole fits.

Where the time goes, in a trace of 800,000 sites on 64 machines (seconds a node; the mean, and the slowest node):

| Regressions | Coarse matrix | Its factor | Products of the check | Wall |
|---|---|---|---|---|
| 4.5, 8.8 | 4.0, 5.8 | 0.4, 1.8 | 9.5, 15.3 | 36.7 |

Three quarters of the arithmetic is the two passes over the matrix. Half of the wall time in that run was waiting (28 to 31 s in others), mostly for the
slowest machine at the end of each stage, since tasks are dealt before they start. Letting an idle node take another's products would pay most.

The evaluation that lost a machine under load took 18.7 s, where 4 s of silence and 2 s of work would be expected. We did not find why then;
it may have been a gang of one, as below.

## A thousand machines

[The runs](separate-machines.md#a-thousand-machines), at b80abcd. Six whole fits at 800,000 sites on 256 machines took 21 minutes, so nothing measured
now stands between us and twelve in twelve hours, on data that the model fits.

The rehearsals on 16 and 64 found two faults that no test had:

- **One admitted evaluation killed 12 of 16 nodes:** all double at 100,000 sites, on nodes that had worked before. A fresh node peaked at 3.4 GB where
  3.1 was planned, and a used one held 0.5 more, which I put down to its datasets and workspace. Hence [the memory ceiling](../decisions/admission.md), and 512 MiB less to admit to.
- **Every product was sent to one node.** An urgent step is offered its inputs unasked, and the total had begun to read the products' summaries. At 100,000
  sites that was 366 MB. At 800,000, four healthy nodes were evicted and both evaluations refused.

Two more showed only on the 1,000:

- **A gang of one, among 500 idle nodes.** A fit's share was 83. Its first two evaluations took 42 and 41, so the third was due nothing, and admission
  gave it one spare node. Thirteen evaluations ran so, for up to 19 s instead of 2 or 3. [It now waits](../decisions/admission.md#the-rest).
- **One client waited 66 s when the leader died,** though its fit's evaluations were quick. That is its two timeouts end to end, 5 s and 60 s, and none of its
  nodes was the one destroyed. A request that hung in a node and a dead link to it would look the same, and we kept no record of requests. **It is still unexplained.**
  By the code, every wait on the way through a node is bounded: 10 s for each call to the ledger, and 150 ms for the gang's progress. That points to the link, and proves nothing.
  The benchmark now has the real clients' limits, and records what it sends again. In two losses of the leader on 256 machines, three first tries timed out on living nodes, since a
  poll of 3 s and an election are more than 5 s. One client's next node was the dead one, and cost it 3 s; under the old limits that would have been 65 s in all.

*Wrong guess:* that a cluster of 256 was 20 to 37% slower than one of 64. On [the same machines](separate-machines.md#one-evaluation) four clusters of 64 differed by up to 30% among themselves.

### The forecast, fitted again

I had taken the regressions to straggle like the products. Traces show the slowest node at twice the mean or more on 64 machines, since a few patches of the top level are dear.
With a penalty in proportion to the doublings of the gang, the fit was 30 and 36% too slow on gangs of four; with their square, 18 and 23%. Raw: `separate-machines-calibration.csv`.

For a given point, the size of a sample of regressions stands for their cost. That follows smoothness (3.9 s forecast for 3.3 at 1.5, where the size alone says 1.6), but
not range: the strong case reaches further with few more predictors, and was 15 and 42% under. Admission does not take the sample, which costs seconds.

### The forecast, a third time

The code had become faster, and six times of 25 were off by over 30%. We fitted the constants again by least squares on the logarithms of 39 multiscale and nine all-double runs,
now with small gangs too (`separate-machines.csv`, and seed 7 of the calibration file). The fitting was done on a throwaway copy of the model in Python, which is not kept.

| On the 39 runs fitted to | Times off by over 30% | Worst | Bytes of the strong case |
|---|---|---|---|
| as it was | 7 | +51% | -47% at 80,000 sites |
| **new constants** (chosen) | 2 | +53% | -46 to -54% |
| also counting the spans that a sampled regression reaches | 2 | +52% | -34 to -49% |

- The strong case's regressions do reach up to twice as many spans. But on small data a patch already reaches them all, so that cannot be where its bytes go, and we have not found where. It was not worth a second measure of difficulty.
- Fitted without the small gangs, the model put 8,000 sites on one node and 16,000 on three, where measurement shows 10,000 to gain on eight. Those widths would have reached admission.
- In all double the chain of columns is nearly hidden: charging it as in mixed precision had made 256 nodes 63% too slow.
- What admission sets aside was half of a node's peak, so the plan now gives that peak too: 1,400 bytes a site more, or for a whole factor its copies and a quarter.

[On new runs](separate-machines.md#how-good-cholla-plan-is) eight of ten times were within 30%. The strong case at 120,000 sites was 55% under, so the long range is still not modelled.

### The forecast, a fourth time

[`bench/forecasts.py`](../../bench/forecasts.py) holds the plan against a cluster. These changes were fitted to 24 runs on one busy machine, by their processor time.

- Every real dataset on the sphere took 1.3 to 1.9 times as long, against its plan, as a simulated one in the plane. The plan now charges 1.5 for sites with three coordinates.
- It takes the number of probes from the point's pilot. The strong case has twice the usual.
- A derivative adds 45% to the time, and not a third.

Ten new runs followed at 92482e3, on one to four nodes. In eight the planned time was within 30% of a node's processor time at a later point of a fit, and in nine the memory was.
`argo_temp` was planned at half its time and 62% of its memory, and `jason3_wind` at 66% of its time. The three real datasets were also among the 24, in smaller or other parts. A fit's first evaluation took 1.1 to 1.8 times as long as later ones.

*What did not help:* counting the flops of the sampled regressions. The flops of all regressions follow their time closely. But later evaluations move the budget by what the check measured,
and a sample cannot know that: they did 0.6 to 1.4 times its flops, and most at long ranges.
