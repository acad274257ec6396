# The pilot, the probes and the retries

> The pilot, the budget, how many probes, and retries.

**Problem.** The multiscale method was fast only near the three cases that it was tuned on. On 29 drawn cases and cliffs of 20,000
sites, 8 were answered at the first attempt by my first try at a new policy. I printed the terms of each attempt's bound, and found
three causes that belong to the policy. Two more belong to the regressions and to the allowance for rounding.

The margins and the retries below have since [changed](deflation.md).

## The pilot could not see a small log-likelihood

The tolerance is relative, so the budget needs the size of the log-likelihood in advance. The old pilot factored 48 blocks of 64 sites
on their own. It was trusted to 0.05 a site, and below that it assumed 0.02. Standardized data with a 5% nugget lands there.

| Option | |
|---|---|
| Independent blocks of several sizes, extrapolated | By my estimate still 0.02 a site off for a smooth field. Not built. |
| A loose first attempt as the pilot | Exact, but it costs more than half an evaluation. Not built. |
| **Vecchia's approximation on a sample that grows** | Cells of 16 sites, each given its 7 nearest earlier cells. The sample doubles until its mean is 8 standard errors from zero. |

| Case, 20,000 sites | Cells taken | Pilot, a site | Exact |
|---|---|---|---|
| drawn-3-0 | 64 | -0.950 ± 0.019 | -0.963 |
| drawn-3-12 | 512 | -0.204 ± 0.016 | -0.170 |
| long | 1,024 | -0.048 ± 0.002 | -0.053 |
| smooth | 1,024 | 0.021 ± 0.002 | 0.019 |
| no_nugget | all 1,250 | -0.0117 | -0.0112 |
| clusters | all 1,250 | -0.0093 | -0.0068 |

The last two rows show the approximation's own loss, for which the pilot allows 0.003 a site.

## The margin, times an error that gathers in a few places

The bound is a margin times `rho`, the overlap between the probes' images, which is `|F|^2` over the square root of the effective rank
of `F^2`. On even sites of this size `|F|^2 / rho` was about 30, and the budget counted on that. On stations, swaths and roads it was 2 to 10.
So the budget needs room, and room costs predictors. The margin was 72, although the estimate's real error is about a quarter of `rho`.

| Option | Margin | |
|---|---|---|
| Cantelli's inequality on the least probe | 36 | Chosen: it costs nothing ([check](check.md)) |
| A joint bound on the two tails | about 22 | Needs a table of cases by the largest eigenvalue. Not built. |
| Moving the estimate to the middle of its lopsided interval | 11 at best | The answer would be off by most of its bound, on purpose. Not built. |
| **62 probes** | 8.0 | Chosen. The probes share their generated entries, so twice as many cost far less than twice as much. |
| **126 probes** | 3.0 | Chosen for second attempts and for small log-likelihoods, where the regressions are dearest |

Of the factor of nine, about two went to a looser budget and the rest to room. The same 21 cases, 30 probes against 62, before any
change to the regressions: 10 and 11 passed at once, but a third attempt was needed by 3 and by none.

*Wrong guess:* that a better pilot alone would mend the cliffs. It removed the caution that had been hiding the other causes.

## How much room to leave

The budget takes `F^2` to have an effective rank of `n / 320`. I tried `n / 80`, which is a budget about 1.6 to 2 times as loose, on 48 drawn
cases of 70,000 sites, one thread each. Where both passed at once the looser was up to a quarter faster. But of the 38 cases that passed at
once with `n / 320`, six then needed a second attempt or ran out of their 25 s, and three more took twice as long, probably to measure
their rounding again. So `n / 320` stays.

The rank does not grow for ever. At 800,000 sites the medium case had `n / 150`, where 50,000 even sites have `n / 25`, and it passed
with 2% to spare; at 3.2 million it failed. So the budget now takes a rank of at most 1,000. That was not run again at 3.2 million.

## A solid cloud

A cube of sites needs more predictors than a block may have. Finding that out from the patches took 3 to 16 core-seconds at 20,000 sites.
Sites in space now get a trial first: five blocks vote, and if three stay far over their budget the whole factor starts at once. The trial
counts as an attempt, and the report says why it failed. It does not compare the two methods' times where both would work.

## Retries

One count served accuracy, memory and damage, so two retries for memory sent a factor to all double, where it asked for four times
the memory that all double can need. Each kind now has its own count, which is read from the list of reasons that the answer
reports. After damage a node drops all that it has cached with the dataset, since a bad rotation would otherwise fail every attempt.

Near zero the method used to give way if its budget had to shrink by more than `n / 200`. The regressions' cost grows with about the
fourth root of that factor, so it may now shrink by `(n / 1000)^2`.
