# The next hour's map

> A map of new values from kept variances, by conjugate gradients and no factor.

**Problem.** A network of sensors gives new values at the same sites every hour, and the parameters stay for days. Each map cost as much as the first: 256 core-seconds at ff42fc08, for 800,000 clustered sites
and a grid of 250,000. The aim was a fifth of that, with the same promises, and with nothing new for the user to say.

Times are core-seconds of the whole command, from a quick build on a shared and busy AMD machine. The same work varied by a fifth from run to run.

## What to keep

| Keep | For 800,000 sites | What is left to do | |
|---|---|---|---|
| the order, the predictors and the variances | 10 MB | the pairs, the regressions, and products with one vector | Not built. [Kept predictors](kept-predictors.md) leave 0.7 of an evaluation, and without probes we expected a quarter of a map. |
| the factor `U` too | 1 to 2 GB, over a gang | the basis, and two or three products | Not built. Every first map would write that, and a command without a cluster would leave it in the user's home. |
| each target's weights | about 1 GB | one sparse product | Not built. Those means are off by the root of the excess: up to a tenth of a standard error, where a thousandth is promised. |
| **the variances alone** | 2 MB | a rough inverse, and five products with one vector | Chosen. |

The last is possible because **a solve needs no checked factor.** The noise's own share of a kriging variance is `λ'Dλ`. So a residual `r` moves no mean by more than `|r / sqrt(D)|` of its own standard error
([Lemma 65](../../docs/method.md#lemma-65-a-maps-means-from-a-residual)). That takes no probes, and the preconditioner can be anything. Its price is that there must be noise, and that there is no log-likelihood.
We could have kept the log-determinant. But the quadratic form would need a product a thousand times finer, and would still fail near zero. So a request says `map_only`, as the three clients do.

## The solve

The preconditioner is that of Schäfer, Katzfuss and Owhadi: Vecchia's approximation of the field *without* its noise, from 31 neighbours, and an incomplete Cholesky factor to bring the noise in.
*Wrong guess:* that a step would gain a factor of ten, and so that seven would be needed. On the case above the residual went 1,500, 29, 0.85, 0.018, 0.0005. The inner solve takes two steps.

Smooth fields take more: on a raster with a gap, 7 steps at a smoothness of 1.5, and 11 at 3. At 5 the incomplete factor broke down, until a thousandth of the noise was moved into the field; it then took 15.
So that is tried if a first inner solve fails.

| The means by | |
|---|---|
| the maps' treecode, twice (the commit "Map new values at the same sites from kept variances") | Its worst-case rounding grows with the sites, and at 800,000 broke the tolerance. The attempt had taken 56 by then. |
| **the solve's own products,** with the targets among their sites | 41. A product takes a third longer, and the rough ones are the fine one's witness at the targets too. |

## Finding what was kept

A dataset's hash changes with its values, and the clients delete their datasets after each map. So the name is a hash of the contents: the owner, the build, the model, the mean, the targets,
and the sum of a hash for each row's site, noise and covariates. No node of a large gang has all the rows. So a first attempt on one node reads them, as one that counts stations does, and hands on if it finds nothing.

| Where they are kept | |
|---|---|
| in the ledger, or as a dataset | They would count against a quota, and outlive the clients' loans. A scratch cluster has neither for long. |
| by the client, which sends them along | Three clients would each need a cache. |
| **a file on the three members that the name picks** | Chosen. A scratch cluster's nodes use the user's cache, so the shell needs no code of its own. |

A file also has a checksum of its first values. Those get their first map again, so that a command which is repeated has the same bits.

## The first map

Each batch of a map was worked out twice in full, against flipped bits. But any predictors are valid that share no station. So the second pass now takes the first one's groups and boxes, checks that of them,
and makes only the last regression again. On 200,000 of the sites above and a grid of 62,500, its regressions went from 10.6 core-seconds to 6.1, in a command of about 62. Each pass's treecode took 3.6.
We did not replace that regression by a check of its weights, which would still generate every entry.

## Measured

Single runs. The first row is the case above, and the others are from `bench/next_hour.py`, which also holds each map against one from a factor. None was off by more than 0.02 of the two bounds.
The first maps of the last four rows still searched twice.

| Sites, smoothness, nugget over variance; targets | First | Next | Share |
|---|---|---|---|
| 800,000 clustered, 0.8, 0.56; 250,000 | 277 in 6.3 GB | 33 and 31, in 1.0 GB | 0.12 |
| 50,000 on the sphere, 1, 0.05; a grid of 170 | 14.9 | 5.8 | 0.39 |
| the same, 1e-4 | 14.8 | 6.8 | 0.46 |
| 50,000 even, 0.5, 1e-7; 10,000 | 9.0 | 2.5 | 0.28 |
| 50,000 in cities, 1.5, 1e-6; 10,000 | 27 | 25: rounding rules the solve out, in about 0.8 | |
| 100,000 even, 0.5, 0.05; 31,000 | 27 | 5.8 | 0.21 |
| 100,000 in cities, 1.5, 0.01; 31,000 | 46 | 7.8 | 0.17 |
| 50,000 even, 2.5, 0.5; 16,000 | 48 | 2.5 | 0.05 |
| 20,000 even, 0.5, 0.05; 100 | 3.8 | 0.9 | 0.23 |

**So the aim is met on the case that set it, and missed on the sphere,** where one product costs far more. Rounding the coordinates to one double for the rough products gained nothing there: 3.7 to 4.0 against 3.1 to 4.9, in three runs each.
On four one-core nodes, a map of 120,000 sites took 9.9 s and then 4.0 s. With its node killed or paused on the way, it had the same bits.

## Not done

- **It runs on one node,** whose threads share only the products and the regressions. So a wide gang would end a first map sooner, and the way is not taken where the fit's share is forecast to be over eight times as fast as one node. There every hour still costs a first map. The triangular solves would need a round of messages for each level.
- An hour in which one sensor is [silent](#a-silent-sensor) is a first map.
- Merged stations, random effects, replicates, times and volumes are not served.
- A solve that fails is tried again each hour. At worst that wastes 27 products, which is about the cost of a first map.
- It shows no progress.

## Where it stalled

`bench/next_hour.py cities:SITES --seed 16785` gave its solve up from 200,000 sites on, and then took 1.4 times a first map. The residual went 1,800, 310, 110, 110, 70, and stayed there.
The inner solve stopped at 3% of its first residual. What it leaves is an error of the direction, which `Σ` magnifies by the number of sites within a range. More jitter changed nothing.
So a step that leaves over 0.3 of the residual now makes later inner solves thirty times closer. That case then takes eight steps, and a solve that never slows keeps its bits.
That alone left it stalled under a mean, whose directions came from the looser solve; they are now made again too. The benchmark at 200,000 sites then took 9.1 core-seconds against 45. It was not run again at 800,000.

## A silent sensor

It is still a first map. With 2% of 100,000 sensors silent and 250,000 cells that took 33 core-seconds, and the aim was half. These ways fall short:

| | |
|---|---|
| keep each group's predictors, and make the factor anew | A map of only 100 cells takes 16, so the factor and its check leave no room. |
| keep the old variances where they hardly change | They are a lower bound. But a first map uses up 0.95 of its 1%, and nearly every cell has a silent sensor among its predictors. |
| add what the silent sensors had explained | That needs their kriging weights at every cell, with a bound: about 1 GB, and their coordinates, which are not kept. |

What might do is a first map that aims at half the tolerance, with a bound on the loss from a few solves. That is a new lemma, and the cells beside a lone silent sensor would still need probes.
