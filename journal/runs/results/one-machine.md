# Sixteen nodes on one machine

Sixteen one-thread nodes over TCP on a 32-core AMD EPYC virtual machine (Zen 3: AVX2, no AVX-512, no AMX).
It ran nothing else, but its host was shared. Times are from submission to saved, with the check and any retries,
on new data. Some gigabytes were touched beforehand, as first use of a page is slow there. The summary is of 02eb31a,
except all double (bbca637).

| Measure | Target | Result | |
|---|---|---|---|
| mixed, 51,200 sites: medium, strong, cities | 4 times the dense limit | 32, 17, 30 | met |
| mixed, 153,600 sites | 12 times, in 35 GB | 152 times, in 16.1 GB | met |
| 4,000 sites | twice `dpotrf` on one core | 0.34 times | met |
| bytes against all double (62.3 GB), 51,200 | 25% | 0.9%, 1.8%, 0.9% | met |
| the same at 153,600 | 12% | 2.3% of all double at a third of the sites | met |
| idle, one evaluation at 153,600 | 15% | 25% | missed |
| twelve analysts: evaluations an hour | 3 times the baseline | 3.28 | met |
| twelve analysts: second attempts | 5% | none | met |
| twelve analysts: idle | 5% | 6.9%, 6.6%, 4.5% | missed |
| all double, 51,200 | 0.75 of the limit | 0.67 to 0.81, median 0.745 | just missed |
| the same against ScaLAPACK | faster | 82.9 s against 93.4; 93.7 against 108.5 | met in both pairs |
| nothing can be lowered | 1.15 times all double | 1.54, to a refusal; at worst 0.76, to an answer | missed |
| a node lost half way | 1.3 times plus 10 s | 5.1 s for 2.0; 15.9 s for 11.2 | met |
| slowest wait under load, with a loss | twice plus 10 s | 1.32 times, in one run | met |

![Speed against the dense limit](speed.png)

## One evaluation

`bench/single.py --case CASE --sites N --kill`, which first warms the nodes with one evaluation of the same size, and ends with one
that loses a node half way. Each took one attempt. Memory is the peak of all processes together, sampled five times a second.

| Commit | Case | Warming, s | Seconds | Idle, % | GB moved | Memory, GB | With a loss, s |
|---|---|---|---|---|---|---|---|
| 02eb31a | medium 51,200 | 2.18 | 1.99, 2.01, 1.92 | 29, 30, 26 | 0.55, 0.55, 0.55 | 7.6 | 5.12 |
| | strong 51,200 | 4.50 | 3.70, 3.55, 3.95 | 35, 33, 34 | 1.07, 1.11, 1.12 | 11.0 | 6.54 |
| | cities 51,200 | 2.26 | 2.17, 2.09, 2.05 | 30, 29, 32 | 0.57, 0.56, 0.51 | 8.6 | 6.28 |
| | medium 153,600 | 11.1 | 11.2, 12.0, 10.4 | 26, 25, 20 | 1.43, 1.44, 1.43 | 16.1 | 15.9 |
| | medium 4,000 (whole factor, gang of 12) | 0.200 | 0.168, 0.177, 0.158, 0.172, 0.166 | 66 to 70 | 0.15 | 1.8 | |
| 26b34fa, on a busy host | medium 51,200 | 2.70 | 2.44, 2.37, 2.47 | 21, 23, 24 | 0.56, 0.56, 0.56 | 7.7 | 6.39 |
| | strong 51,200 | 6.33 | 4.96, 5.22, 5.96 | 33, 31, 39 | 1.07, 1.08, 1.11 | 11.1 | 7.54 |
| | cities 51,200 | 3.23 | 3.67, 2.72, 2.82 | 42, 25, 28 | 0.59, 0.53, 0.54 | 8.6 | 6.86 |
| | medium 153,600 | 13.7 | 14.2, 14.6, 13.9 | 17, 17, 21 | 1.44, 1.44, 1.42 | 16.0 | 19.4 |
| | medium 4,000 | 0.223 | 0.238, 0.200, 0.213, 0.189, 0.179 | 64 to 69 | 0.15 | 1.8 | |
| the same, `--method cholesky` | medium 51,200 | 5.23 | 5.28, 5.09, 5.04 | 30, 26, 27 | 8.45, 8.52, 8.50 | 10.5 | |
| | strong 51,200 | 10.5 | 9.80, 10.2, 11.0 | 24, 27, 27 | 12.9, 12.7, 13.3 | 15.2 | |
| | cities 51,200 | 4.22 | 4.02, 3.76, 3.80 | 30, 31, 29 | 7.18, 6.87, 6.98 | 9.7 | |

Nothing was changed between those commits to speed up a first attempt; we put the difference down to the host.
`bench/dpotrf.py` took 0.503, 0.496, 0.495, 0.494 and 0.504 s. All double was not run at 153,600 sites, which would take some 40 minutes.

Idle time at 153,600 fell from 7 s to under 3, but the work fell faster. We have not traced it. The likely bottleneck is that the
method's phases wait for one another, and that the coarse factor is too small to fill sixteen nodes.

## Twelve analysts

`bench/analysts.py --seconds 45 --warmup 20 --verify 2 --seed S [--kill-at 15]`, alternating with the baseline on the same seeds.
Counts are for the datasets of 8,000, 16,000, 24,000 and 40,000 sites; "weighted" counts by n², in units of 20,000 sites.

| Commit | Seed | An hour | Weighted | Counts | Idle, % | Second attempts, % | GB moved | Slowest wait, s |
|---|---|---|---|---|---|---|---|---|
| ab7a414 (baseline) | 990110 | 8,399 | 3,494 | 61, 40, 3, 1 | 3.5 | 0 | 27.3 | 88 |
| | 990120 | 8,958 | 4,006 | 62, 43, 6, 1 | 3.4 | 0 | 31.1 | 91 |
| | 990130 | 8,632 | 3,824 | 58, 45, 4, 1 | 1.9 | 0 | 32.5 | 88 |
| **02eb31a** | 990110 | **31,086** | 13,042 | 257, 101, 26, 5 | 6.9 | 0 | 4.5 | 21 |
| | 990120 | **26,953** | 11,811 | 215, 94, 23, 5 | 6.6 | 0 | 4.3 | 23 |
| | 990130 | **28,316** | 13,745 | 226, 96, 21, 11 | 4.5 | 0 | 3.7 | 27 |
| 02eb31a, a node killed | 990110 | 26,215 | 11,535 | 210, 90, 23, 5 | 6.9 | 0 | 3.6 | 28 |
| ab7a414 (baseline) | 880110 | 8,555 | 3,595 | 61, 42, 3, 1 | 2.7 | 0 | 29.7 | 90 |
| | 880120 | 8,319 | 3,455 | 59, 42, 2, 1 | 1.7 | 0 | 32.2 | 91 |
| | 880130 | 8,479 | 3,814 | 61, 40, 3, 2 | 3.1 | 0 | 32.3 | 87 |
| d2371b9 | 880110 | 22,796 | 10,788 | 171, 90, 18, 6 | 6.7 | 1.1 | 5.6 | 26 |
| | 880120 | 25,037 | 12,542 | 182, 105, 17, 9 | 4.7 | 1.0 | 4.1 | 26 |
| | 880130 | 30,155 | 13,015 | 254, 88, 29, 6 | 6.5 | 0.3 | 9.4 | 23 |
| ab7a414, against b80abcd | 573110 | 7,119 | 2,956 | 52, 34, 2, 1 | 1.7 | 0 | 26.6 | 103 |
| | 573120 | 8,878 | 3,750 | 64, 42, 4, 1 | 2.3 | 0 | 34.2 | 93 |
| | 573130 | 9,672 | 4,335 | 67, 46, 7, 1 | 3.3 | 0 | 36.9 | 89 |
| b80abcd | 573110 | 28,862 | 12,447 | 232, 100, 24, 5 | 6.4 | 0 | 4.4 | 26 |
| | 573120 | 30,314 | 13,450 | 249, 96, 27, 7 | 6.1 | 0.3 | 4.9 | 31 |
| | 573130 | 25,596 | 12,056 | 200, 90, 23, 7 | 7.0 | 0 | 3.6 | 29 |
| ab7a414, against 45aa4ee | 6210 | 6,877 | 2,751 | 48, 35, 3, 0 | 2.7 | 0 | 23.4 | 97 |
| | 6220 | 9,118 | 3,839 | 64, 46, 3, 1 | 2.1 | 0 | 31.2 | 83 |
| | 6230 | 8,152 | 3,491 | 57, 41, 3, 1 | 3.7 | 0 | 32.8 | 95 |
| 45aa4ee | 6210 | 29,413 | 12,980 | 224, 117, 22, 5 | 5.8 | 1.6 | 4.5 | 25 |
| | 6220 | 28,316 | 13,361 | 217, 110, 18, 9 | 5.9 | 0 | 3.8 | 23 |
| | 6230 | 27,837 | 13,490 | 200, 118, 23, 7 | 5.6 | 0 | 3.3 | 25 |

At 02eb31a the ratio of medians is 3.28 (3.70, 3.01 and 3.28 by pairs), and 3.41 weighted. At d2371b9, on other seeds, it was 2.95. The two
ranges overlap, so the target is met by less than the spread between seeds. No answer was wrong or refused; two of each run were held
against all double (worst gap 2.0e-11).

The workers are 93 to 95% busy, so the bottleneck is still the processor time of each evaluation. The idle time is probably that of
small evaluations on two nodes, which leave them 10 to 14% idle (below). The window is short: the largest dataset finishes only a few
evaluations, and the slowest wait includes queueing behind the fit's own first simplex.

With larger datasets, `--sites 16000,40000,30000,80000 --seconds 70 --warmup 20 --verify 1 --seed 990200`, one run each:

| Commit | An hour | Weighted | Counts | Idle, % | Second attempts, % | GB moved | Slowest wait, s |
|---|---|---|---|---|---|---|---|
| 9ccfef4, before the multiscale method | 3,188 | 6,874 | 37, 15, 8, 2 | 6.0 | 0 | 16.7 | 170 |
| 02eb31a | 8,176 | 15,673 | 104, 34, 17, 4 | 2.3 | 1.3 | 1.6 | 77 |

## Where little can be lowered

`bench/near_zero.py [--loglik L]` moves the log-likelihood of 20,000 sites close to zero. The other rows are
`bench/single.py --sites 16000 --set NAME=VALUE ... [--precision double]`; those at 26b34fa are without warming.

| Commit | Case | Mixed, s | Attempts, and the last one's method | All double, s |
|---|---|---|---|---|
| 02eb31a | log-likelihood 0.025 | 10.97, 10.85, 11.00 | refused by both | 7.38, 6.97, 7.13 |
| | log-likelihood 1 | 2.92, 2.99, 5.20 | 2, 2, 3, cholesky | 7.32, 7.65, 6.83 |
| | smoothness 2.5, range 0.01, nugget 1e-6 | 1.56, 1.53, 1.47 | 2, cholesky | 3.94, 4.00, 4.56 |
| 26b34fa | log-likelihood 0.025 | 9.18, 9.60, 9.23 | refused by both | 7.48, 7.21, 7.60 |
| | log-likelihood 1 | 13.37 | 5, cholesky | 7.52 |
| | smoothness 2.5, range 0.01, nugget 1e-6 | 7.39, 6.51 | 4, cholesky | 4.61, 4.89 |
| | smoothness 5, range 0.005, nugget 1e-5 | 4.44, 4.71 | 3, cholesky | 4.45, 4.54 |
| | smoothness 2.5, nugget 1e-5 | 2.30, 2.34 | 2, multiscale | 4.65, 4.44 |
| | smoothness 1.5, nugget 1e-6 | 1.44, 1.41 | 2, multiscale | 4.44, 4.60 |
| | smoothness 1.5, nugget 1e-8 | 2.15, 1.85 | 2, multiscale | 4.53, 4.70 |

At 26b34fa a hard case spent several multiscale attempts before the whole factor, and took up to 1.8 times all double. 02eb31a gives
way sooner. That mended the answered cases that were run again, but the refusal went from 1.23 times to 1.54: mixed pays for its
earlier attempts, and then for all double. We found no answered case where nothing is lowered.

## The dense limit

`bench/scalapack/run.py --limit-only` gave 707, 645, 649, 706, 709, 634, 679 and 634 Gflop/s on 16 cores, and
`cargo run --release -p cholla-tile --example rates -- --threads 16` gave 626, 441 and 497. We use the highest, 709:
63.1 s at 51,200 sites and 1,704 s at 153,600.

## All double and ScaLAPACK

At 51,200 sites and bbca637, each pair on a fresh machine: `bench/single.py --precision double` took 82.9 s and ScaLAPACK
(2 x 8, block 128) 93.4 s; ours 93.7 s and ScaLAPACK (block 192) 108.5 s. Two more runs of ours, with the same product and pace,
took 78.1 and 86.5 s (`journal/decisions/left-looking.md`). An earlier run of ScaLAPACK at block 256 took 121.6 s, and two at 128 and 192
were cut off by our own time limit, at roughly 110 s.

The grid and transport come from `bench/scalapack/run.py --sites 16000 --blocks 128,192,256,384`, where the limit is 1.93 s:

| Seconds at block | 128 | 192 | 256 | 384 |
|---|---|---|---|---|
| shared memory, 4 x 4 | 3.61 | 3.44 | 3.83 | 3.60 |
| shared memory, 2 x 8 | 3.07 | 3.19 | 3.22 | 3.67 |
| TCP, 4 x 4 | | 3.95 | | |

## Where the methods cross

`bench/single.py --nodes 1 --repeats 5 --seed 4400 --case CASE --sites N --method METHOD` at 26b34fa; one attempt each.

| Case | Seconds by `cholesky` | By `multiscale` |
|---|---|---|
| medium 3,000 | 0.144, 0.182, 0.149, 0.150, 0.261 | 0.177, 0.155, 0.174, 0.145, 0.208 |
| medium 4,500 | 0.368, 0.332, 0.330, 0.436, 0.382 | 0.311, 0.272, 0.424, 0.289, 0.275 |
| medium 6,000 | 0.685, 0.706, 0.612, 0.715, 0.659 | 0.429, 0.579, 0.428, 0.492, 0.603 |
| medium 8,000 | 1.350, 1.117, 1.112, 1.144, 1.099 | 1.064, 0.944, 0.717, 0.679, 0.730 |
| cities 3,000 | 0.167, 0.227, 0.192, 0.141, 0.153 | 0.295, 0.236, 0.193, 0.203, 0.303 |
| cities 4,500 | 0.359, 0.349, 0.434, 0.344, 0.368 | 0.381, 0.356, 0.413, 0.327, 0.349 |
| cities 6,000 | 0.670, 0.587, 0.579, 0.489, 0.592 | 0.632, 0.616, 0.543, 0.514, 0.512 |
| cities 8,000 | 1.149, 1.042, 0.878, 0.839, 0.897 | 0.848, 0.817, 0.755, 0.817, 0.723 |

They cross between 3,500 and 4,500 sites.

## What a wider gang costs

`bench/single.py --case CASE --sites N --gang G` at 26b34fa, in seconds:

| Case | 1 node | 2 | 4 |
|---|---|---|---|
| medium 8,000 | 0.72, 0.95, 0.75 | 0.43, 0.48, 0.46 | 0.32, 0.31, 0.29 |
| strong 24,000 | 7.05, 8.52, 7.17 | 4.23, 3.82, 4.49 | 3.22, 2.38, 2.34 |

## Before the multiscale method

| Commit | Case | Seconds | Idle, % | GB moved |
|---|---|---|---|---|
| ef4fe11 | medium 51,200 | 5.23, 5.39, 5.03 | 24, 27, 24 | 8.4, 8.5, 8.5 |
| | strong 51,200 | 9.61, 9.44, 9.97 | 26, 25, 27 | 12.8, 12.9, 13.4 |
| | cities 51,200 | 3.98, 3.99, 4.30 | 29, 28, 29 | 6.9, 6.8, 7.4 |
| | medium 153,600, in 29.8 GB | 36.5, 39.3, 38.6 | 18, 19, 18 | 52.5, 54.9, 55.0 |
| | medium 51,200, all double | 108.7, 109.2 | 15, 13 | 62.3, 62.3 |
| 655270c | medium 8,000, `--gang 1` | 2.26, 1.67, 1.76 | 1 | 0 |
| | cities 16,000, `--gang 1` | 4.10, 3.96, 4.41 | 2, 3, 2 | 0 |

A node lost half way took 13.35, 12.97 and 10.26 s for 5.8 (b59dd01, 51,200 sites), and 25.1, 25.6 and 26.2 s for 20.8 (655270c, 102,400).

Twelve analysts, with `--warmup 25`:

| Commit | An hour | Weighted | Idle, % | GB moved |
|---|---|---|---|---|
| ab7a414 (baseline) | 7,677, 8,316, 7,199 | 3,122, 3,339, 3,123 | 3.3, 2.8, 1.9 | 32.2, 34.2, 26.0 |
| 14f27a7 | 14,156, 13,118, 12,638 | 6,795, 6,156, 5,823 | 3.4, 2.3, 3.3 | 5.4, 1.9, 5.4 |
| 14f27a7, a node killed | 13,918, 12,078, 12,399 | 6,015, 5,350, 6,348 | 2.6, 2.4, 3.5 | 1.9, 0.4, 4.7 |

With `--warmup 10`: baseline 6,395, 7,272, 6,798; be0c3b8 10,315, 9,519, 10,638. With `--warmup 60`: 655270c 12,158.
