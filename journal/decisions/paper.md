# Writing the proof down

> Writing the proof down: the terms that it found missing, and what asymmetry does and does not show.

**Problem.** The proof of the bound was spread over eight entries of this journal, among retractions, so nobody outside could check it.
[The method](../../docs/method.md) now has it in one piece. Each lemma was derived afresh and compared with the code, term by term. Wherever the proof
needed a term that the code lacked, the code got the term.

## What was missing

| Term | Why the proof needs it | Did it matter? |
|---|---|---|
| The rounding of the centred values, in the residual (Lemma 16) | It was charged at first order, as `2u |x| |v|`. But `x` solves for the *rounded* values, and knows nothing of what rounding removed. | **Yes.** See below. |
| Cancellation in `|x|` and `|z|` (Lemma 17) | They come from Gram matrices in double. | Only on made-up sums |
| The errors of the probes' images, in the overlaps and in the least image (Lemma 8) | They were charged only to the mean. | No case known |
| The determinant of the wavelet basis (Lemma 12) | The stored rotations are orthogonal only to rounding. | No: 2.8e-14 a site |
| `|w|` is not quite the root of the quadratic form (Lemma 16) | A term of second order | No |

**The case that broke the bound.** Four sites on a line at -1, 0, `h` and 1, with an exponential covariance, no nugget, and an intercept. The values are 1e8, 0, 3e-9
and 1e8. Subtracting their mean rounds the middle two to one number, so the computed `x` is small, and the true one is not. The relative bound was 4.5e-16 in each row.

| `h` | 1e-19 | 1e-20 | 1e-21 |
|---|---|---|---|
| error | 4.1e-15 | 3.7e-14 | 3.7e-13 |

Only double-double answers such a matrix. In double the charge for the entries is far larger than this term, which is why no search found it.

## The margin of 100

Errors in the probes' images were charged at 100 times their asymmetry, which was a guess. Three ways to replace it were weighed.

- *A worst case for the rounding of the passes.* It has the length of a sum where the entries' term has 4 roundoffs, and that term is already what fails ill-conditioned cases.
- *A probe that is the sum of two others,* to measure how far the passes are from linear. It costs a vector, and has no tail bound either.
- **Expanding the error in the probe (chosen).** All probes go through one program, so the error is one function of a normal vector. Its linear part and the rest are uncorrelated, and the mean square of the
  asymmetry counts all of it but the symmetric linear part (Lemma 5). For a linear fault, and for a fault in one probe, that gives a margin with a proof: 1.05 times that of the overlaps, or 19, 6.1 and 3.3.

The smaller margin now enters three statistics in place of one. For rounding itself there is still no tail bound, since an arbitrary function can be small on most probes and large on a few.
So the theorem has hypotheses, and names them.

*Wrong guess:* that the asymmetry between the data and a probe measures the error in `z`. It measures the sum of the errors of three passes, of which the bound needs the last alone. That they do not cancel is H2.

## How much room the hypotheses have

We forced the forms to be measured again in double-double, and compared them with those of the ordinary check. The difference is all the rounding in the quadratic form: of the three passes, the entries
and the far field. The cases were 24 drawn models on even sites and on cities, with ranges of 0.01 to 0.3, smoothness 0.4 to 2, and nuggets of 1e-5 to 0.3 of the variance. Only first attempts that passed count.

| Method | Sites | Cases | That difference over the charge for H2: median; most | The charge for H1 over the tolerance: most |
|---|---|---|---|---|
| whole factor | 4,000 | 24 | 0.005; 0.020 | none |
| multiscale, every entry | 8,000 | 21 | 0.003; 0.025 | 3.9e-5 |
| multiscale, far field | 20,000 | 21 | 0.004; 0.007 | 6.0e-5 |

So on scattered sites H2's charge alone is forty times all that it and H3 stand for. The errors of the images themselves were not measured: that needs the whole check in higher precision.

## A fault within a rotation's checksum

The checksum allows more than the rounding is charged. One such fault moves the trace by at most twice its size times `|UU'|_2`. That could be charged in every evaluation, but without a nugget the only bound
on that norm makes the term several times the rotations' whole charge, in the cases where rounding already decides. So it is stated as open, with the nuggets for which it cannot break the promise.

## Faults in maps

A map had no test at all for a flipped bit. Computing each batch twice would cover everything, and double its cost. A checksum of a node's whole copy of the vectors would read 1 KB a site for every batch.
So each batch checks only the data's vectors, which make the means. The blocks of `X` are checked as they are copied, and the results as they are collected. The arithmetic between is still unguarded.

## The entries of a derivative

`DERIVATIVE_ROUNDINGS` took them to be within 32 times the covariance's error, for any family. But an interpolated family's tables are checked only to 1e-10.

| Way | |
|---|---|
| Count the roundings in the old tables | The derivative by the smoothness came from a sum of a hundred library exponentials, and recurrences in double |
| Compare each table with double-double as it is built | About 25 ms an evaluation by our estimate, and still only a sample |
| **Cut the tables from series in double-double (chosen)** | The proof for the covariance carries over (Lemma 23) |

The derivative by the smoothness is now a central difference of two descents. For 33 octaves its table takes 8.4 ms where it took 5.1, and the range's 4.4 where it took 4.0 (best of 20, on a busy machine).
At smoothness 1/2 the two bounds are 4 and 7 times the covariance's. Over 0.9 million entries, at smoothness 0.01 to 9.9, the worst error was 0.08 of its bound.

The gradient's bound had also used the covariance's rounding term *after* that was measured again, though a derivative's entries never are. It now uses the worst case.
