# Writing the proof down

**Problem.** The proof of the bound was spread over eight entries of this journal, among retractions, so nobody outside could check it.
[The method](../docs/method.md) now has it in one piece. Each lemma was derived afresh and compared with the code, term by term. Wherever the proof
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
