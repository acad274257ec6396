# Unequal noise, and repeated sites

> Repeated sites are merged, and the basis is scaled by the noise.

**Problem.** Three kinds of ordinary data were slow or refused.

- **Unequal known noise.** A smooth field on 30,000 sites took 2.9 core-seconds with equal noise. With lognormal noise its regressions ran out of predictors, and it fell to the whole factor.
- **One flagged row,** with a variance of 1e12 times the others', did the same. Its diagonal entry set the bound on the rounding of every entry.
- **Stations.** Fifty rows at one site cost as much as fifty sites, though they say no more about the field than their mean does.

Merging stations makes the first problem worse, since means of unequal counts have unequal noise. So the two were done together. Lemmas 25 and 26 of [the method](../../docs/method.md) have the proofs.
Times are core-seconds, in single runs on a crowded machine. Differences below a third are noise.

## Scaling

A detail is orthogonal to polynomials, so it holds little of a smooth field. With equal noise, its noise is also uncorrelated with that of the smooth variables. With unequal noise it is not, and to undo
that a regression must know the field's own value, which takes averages from far around. The cure is to divide each site by its noise's deviation before the basis is made. There were three places to do that.

| Where | Finding |
|---|---|
| In the matrix's entries | Not built. Entries would no longer be a function of distance, which both far fields and every kernel rely on. |
| In the matrix, by powers of two, which are exact | Too coarse: see the next table. |
| **In the finest rotations** | The scales are part of the factor, and the check holds for any factor. So they may be any doubles, their rounding is no error, and only their logarithms must be summed. |

Quads of predictors that three blocks of 4,096 sites need, by exact greedy selection in NumPy, with smoothness 1.5:

| Noise | No scales | Powers of two | 8 bits | Exact |
|---|---|---|---|---|
| lognormal | over 320 | 246 to over 320 | 19 to 23 | 15 to 19 |
| station means | over 300 | 192 to 251 | 41 to 44 | 40 to 44 |

So with known noise the scales must follow the nugget, and the basis is made anew for each evaluation. Each node makes only its own part, and we could not see that in the time. Without known noise
a station's scale is the root of its count. Scales are rounded to 20 bits, so that those stay the same from one nugget to the next.

The basis is then not orthogonal. In the bound, a cell's count of sites is replaced by its *mass*, the sum of their squared scales with each at least 1, and the nugget's derivative is generated like any other.

**The scales of very precise rows** must be capped, since a row may have no noise at all. A noise counts as no less than a quarter of the variance of the field's details, and no less than its block's median divided by a *limit* of 1e4.
The first rule hardly matters: shares of 0, 0.03 and 1 needed the same predictors to within 8%, and 0 had the widest bound. The limit is a real trade-off. A low limit brings the correlation back, and a high
one inflates the masses and so the bound on rounding. On 30,000 sites with smoothness 1.5:

| Limit | Noise over six orders of magnitude | 2% of the rows without noise | The same in cities |
|---|---|---|---|
| 1e2 | over 12 s | | |
| 1e3 | 3.6 s | 9.8 s, with twice the predictors | |
| **1e4** | 2.9 s | 4.4 s | 6.1 s |
| 1e6 | | 10.4 s, in two attempts | over 15 s |

The first two rows are from before [centring](centring.md). *Wrong guess:* that centring would leave room for a higher limit. The rough operator's rounding grows with the masses too.

## A huge variance

The rounding of a large diagonal entry is a *relative* change of that site's noise, by three roundoffs. The noise is never larger than the matrix, so such a change moves the log-likelihood by about 1e-15 a site,
however large the noise is. That one lemma also covers the rounding of the stations' noise.

We thought that would be all. But a flagged row often has a wild value too, and the search among combinations and the tests found three more places where it did harm:

- The mean's first fit was by ordinary least squares, so one wild value moved every residual. The final fit then had to cancel that, and the bound charged the cancellation. The first fit now gives flagged rows
  little weight, and so do the scales from which a fit starts.
- The rounding of that value was charged against the whole solution. It is now measured against its own noise.
- So is the difference between the far field's two products at such a row. With variances of 1e30 it had been 80,000 tolerances, and the retry took every entry.

## Merging

A station is the rows with equal coordinates, time and replicate **as they were given**. Comparing placed sites would be simpler, but a model's map may round two different sites to one, and then merging is not exact.
It would also have to be repeated for each new anisotropy.

The stations' sites do not hold their noise, which depends on the nugget. They hold a number, and the covariance holds a table. So the order, the trees and the pilot's cells are kept between evaluations.
Without known noise the means and the sums within stations are kept too. With it, each node takes one pass over the rows in each evaluation: a whole evaluation of 400,000 rows at 1,000 stations, with the gradient and three terms in the mean, took 0.2 s.

Every question takes the merged path. Under leave-one-out, a row's residual is its share of its station's plus its own deviation, so one regression serves all of a station's rows. Only an attempt in double-double takes the rows themselves, since a mean is rounded to double.

Rows are merged only if that removes a fifth of them, since the copy and the scales cost something. That share was not tuned. Other datasets pay one pass of hashing when they are first read, and nothing in an evaluation.

**Admission** first went by the rows, so those 400,000 rows were refused as too large for 6 GiB. The upload now estimates the number of distinct sites, by counting those whose hashes are small, and the ledger keeps that count. Times and replicates
are not known at upload. With those, the first attempt is admitted by its rows, and later ones by the stations that it found.

## Measured

On 30,000 even sites, with data drawn from the model. "Whole" is a fall to the whole factor, stopped at 30 s.

| Noise | Smoothness 1.5: before | now | Smoothness 0.5: before | now |
|---|---|---|---|---|
| equal | 2.9 | 2.2 | 2.6 | 2.9 |
| lognormal | whole | 2.4 | 3.2 | 2.9 |
| over six orders of magnitude | 27.7, by the whole factor | 2.9 | 8.0 | 2.8 |
| one row at 1e12 | whole | 2.3 | whole | 3.1 |
| 2% of the rows at zero | whole | 3.8 | 2.9 | 3.0 |
| 1,000 times less in one region | 5.4 | 3.4 | 3.4 | 3.3 |

Five drawn cases of 50,000 rows at stations went from between 2.7 and 5.1 s to between 0.1 and 0.7. Of 16 drawn cases with known noise that had been refused or had taken over 30 s, 14 now passed at the first attempt, in 0.2 to 11 s.
Each agreed with a second opinion on rotated sites. The other two are solids, which are often as slow with equal noise.

## Not solved

- **Rows without noise among noisy ones, in a very smooth field.** With smoothness 2.5 and 2% of such rows, neither limit gives a first attempt that passes. The masses are a poor bound there, as a detail hardly touches the precise sites.
- **Near repeats** are not merged, nor are rows at one site with different times.
- Whether a block is mixed goes by the usual noise of all sites, and not by its own.
