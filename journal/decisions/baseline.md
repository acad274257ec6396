# The baseline

> What speed is measured against.

Speed is measured against commit ab7a414, *the baseline*. It is no plain dense Cholesky: it already had the
coarse-to-fine order, skipped updates and the AMX kernels. So the largest gain was in it before it was chosen, and
"three times the baseline" asks for three times more on top of that.

`bench/analysts.py --seconds 45`, 16 one-thread nodes on a 32-core AMD EPYC (Zen 3, AVX2, so AMX plays no part),
alternating with the later commit:

| Warm-up | Baseline, evaluations an hour | Later commit | Ratio of medians |
|---|---|---|---|
| 10 s | 6,395, 7,272, 6,798 | be0c3b8: 10,315, 9,519, 10,638 | 1.52 |
| 25 s | 7,677, 8,316, 7,199 | 14f27a7: 14,156, 13,118, 12,638 | 1.71 |
| 20 s | 8,555, 8,319, 8,479 | d2371b9: 22,796, 25,037, 30,155 | 2.95 |
| 20 s | 8,399, 8,958, 8,632 | 02eb31a: 31,086, 26,953, 28,316 | 3.28 |
| 20 s | 7,119, 8,878, 9,672 | b80abcd: 28,862, 30,314, 25,596 | 3.25 |
| 20 s | 6,877, 9,118, 8,152 | 45aa4ee: 29,413, 28,316, 27,837 | 3.47 |

Tuning the whole factor missed the target. The [multiscale method](multiscale.md) and a faster [generator](matern.md) reach it, narrowly: the
last four rows differ by no more than runs of one commit do. b80abcd has paid for the check's [second witness](check.md). Its worst pair is 2.65, and weighted by n² its ratio is 3.3. The baseline's workers idled only 2 to 3%, so there was
no idle time to win back. It used wider gangs and moved 26 to 34 GB in a window, against 2 to 5 GB.
The warm-up alone moves the baseline by 13%: compare only runs with the same flags.

Every run is in [bench/results/one-machine.md](../runs/results/one-machine.md).
