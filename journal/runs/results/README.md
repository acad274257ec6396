# Figures of earlier commits

**All figures here are of earlier commits,** and were not measured again. The fixes since then have [cost some speed and capacity](../bugs-since-04f2766.md).
The [second](second-speed-round.md), [third](third-speed-round.md) and [fourth](fourth-speed-round.md) rounds of speed work have later runs, and so have [the manual's former page](earlier-figures.md) and [a30d9597](figures-of-a30d9597.md).

Twelve analysts share 16 one-thread nodes on one machine. Each figure is one run, with the check and any retries
([the runs, and what they do not show](against-fd1a3f4.md)):

| Evaluations an hour | Commit 24740d5 | Commit fd1a3f4 |
|---|---|---|
| drawn layouts, models and units, and real data; 50,000 to 150,000 sites | 3,530; 2,657; 4,050 | 502; 580; 482 |
| three fixed cases; 8,000 to 40,000 sites | 29,613; 29,032; 31,778 | 25,050; 28,937; 26,633 |

On other seeds of the first kind, the typical analyst gets [2.0 to 2.3 times as many](against-a2a83ec.md) from f32db99 as from a2a83ec.
Much of that gain is on repeated sites: without those data it is 1.2 to 1.8 times. In whole fits the gain is 1.4 to 1.9 times, and 9 of 36 analysts still had no fit after 162 s.

    pip install -r bench/requirements.txt
    python3 bench/institute.py --seed 1                      # the first row
    python3 bench/analysts.py --seconds 45 --warmup 20       # the second
    python3 bench/survey.py cliffs drawn-1-0..9              # drawn cases one by one
    python3 bench/tail.py paths                              # how much dearer the slow cases are than the usual one
    python3 bench/peer.py --help                             # against GPBoost

A fit took [a median of two evaluations](../../decisions/scoring.md) on drawn cases, and up to eight on real data.
Against GPBoost on real data, a fit took [from 2.4 to over 40 times less processor time](../../decisions/whole-fits.md), and reached a higher likelihood wherever that was
compared (single runs on a busy machine).

On 512 one-core machines of 4 GiB, twelve whole fits of 800,000 sites took 67 to 162 s each. On 42 of them a later evaluation of a fit took 7 to 19 s.
The tile Cholesky factored 800,000 sites in 65 to 71 s on 256. See the [runs on separate machines](../separate-machines.md), which include
[mixed precision against all double on gangs of 16 to 510](../separate-machines.md#mixed-precision-against-all-double), and [older runs against ScaLAPACK](one-machine.md).

It is slowest where the log-likelihood is near zero, so that 1e-8 of it is very little; for sites that fill a solid or a thick layer; and for smooth
fields with next to no nugget. Those can take [ten times as long as other data of their size, or more](tail.md).
