# A huge noise and a tiny log-likelihood made evaluations dearer

> Two regressions of the thinned patches and the first point's budget. No answer was wrong, and neither was released.

Both were found by the independent testing of the speed work, against 252daf64.

## A huge known noise

**How it showed.** With a noise of 1e20 on 2% of 40,000 rows, the regressions took two to three times the flops. With 1e15 they did not.

**Cause.** One site stands for a group in a [thinned patch](../decisions/thinned-patches.md), and its variance is lowered to the group's by a subtraction. If that site had the huge noise, the field's variance was lost in the rounding.

**Fix.** Only a site with at most a hundred times the group's least noise may stand for it. With equal noise no bit changes.

**Test.** `a_site_with_a_huge_noise_stands_for_no_precise_ones`, in `multiscale/src/surroundings.rs`.

## A tiny log-likelihood

**How it showed.** A first point with 0.002 a site, on 204,864 sites and one node, missed its bound or outgrew 2 GiB, and was tried again. It took 1.3 to 2 times the processor time, on two seeds. At 0.005 a site it was cheaper than before.

**Cause.** Such a point had been given 46 probes for 126, in the hope that its errors were well spread. The pilot cannot tell so small a log-likelihood well enough for that.

**Fix.** It takes 126 again. That gives up a third of the time of such first points as passed.

**Test.** None in the suite: each case takes most of a minute and 3 GiB, and only the count of attempts shows it. The finder's cases were run again.
