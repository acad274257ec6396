# A margin from the largest eigenvalue

> The largest eigenvalue of the probes' products halves their margin.

**Problem.** The probes' term is a margin times the spread of their products ([Lemma 4a](../../docs/method.md#lemma-4a-the-trace-from-the-spread-of-all-products)). The margin was 5.84 for 62 probes and 30.4 for 30, although the estimate's real error is a quarter of the spread.
All of it paid for one case: an `F` of rank one, whose vector the probes nearly miss. But then their Gram matrix has rank one too, and ours never has.

## The idea

The probes see a share `c` of each eigenvalue, and the chance of a small `c` is known. What they do see of a large eigenvalue is `s` times as large in the Gram matrix's spectrum, where everything else is only `2√s` times the spread. So the *peak* of that spectrum limits how large a hidden eigenvalue can be.

Two steps gave a proof. The shares that would break the bound are a convex set, so Chernoff's bound needs only the least unlikely of them, whatever the eigenvalues are. And the bad luck of the shares and of the directions is integrated, where each used to be allowed all of it.

| Probes | Before | Many like eigenvalues | One eigenvalue |
|---|---|---|---|
| 30 | 30.4 | 10.7 | 16.6 |
| 46 | | 3.9 | 7.4 |
| 62 | 5.84 | 2.4 | 4.8 |
| 126 | 2.32 | 1.2 | 2.1 |
| 254 | 1.2 | 0.73 | 1.13 |

The chance of failure is the same, and no spectrum has a wider bound than before. As a test of the algebra we worked out the constants for a chance of 2%, and simulated nine spectra with 30 and 46 probes, 6,000 times each. The worst failed 0.22% of the time.

By itself, on three paths of 20,000 sites: a first evaluation has 1.8 times the budget and 10 to 13% fewer flops in its regressions. Later ones mostly take 46 probes for the flops that 62 had. A few more first points then took a second pass, so that budget has since been [put back](self-checking-predictors.md#tuning-again).

## What did not work

- **Thirty probes are still dear.** The aim was a margin of 6 for them. They can miss 93% of an eigenvalue, so the peak's weight must be large, and its own noise then needs a large weight on the spread. That is why there is now a count of 46.
- **Separate tails** for the shares, the spread and the peak give 3.2 for 62 probes and 5.7 for 46.
- **Bounding the largest eigenvalue first,** and then using Laurent and Massart's inequality, pays for the same bad luck twice: about 7.5 for 46.
- **A test for spiky matrices and another for flat ones** needs no convexity, but two equal spikes fall between them. It came to about 4.3.

## Not built

- The larger of two linear bounds would give about 3.2 for 46 probes, by our estimate. The set is then not convex, and must be cut into bands.
- The same argument lowers the margin for `|F^2|` by about 1.7, and with it the terms of third order. Those matter from about 500,000 sites.
- Moving the estimate to the middle of its lopsided interval would still gain, but every answer would be off on purpose.
