# The main job at 2bd36ceb, and what the fixes since then cost it

> A baseline for the main job, by the benchmark that walks whole paths.

**The fixes up to fe7bc0c4 cost no time or memory that three runs can show.** No gain is shown either. Twelve analysts with 800,000 sites each get about 900 evaluations an hour from 28 cores, and each waits about 40 s for a point.

## How it was run

One virtual machine ran nothing else: 32 AMD EPYC cores (family 25, with AVX2 but no AVX-512) and 128 GiB, on a shared host. The two release builds took turns, 2bd36ceb first, with no untimed run. Both were driven by the scripts of fe7bc0c4, whose program made the datasets beforehand.

    cargo build --release
    bench/datasets.py --seed 7310926 --datasets data {cities,medium,strong,sphere,rings}:{30000,800000}
    common="--binary PROGRAM --datasets data --nodes 28 --seed 7310926 --json THIS.json --against OTHER.json"
    bench/analysts.py $common --sites 30000 --points 50
    bench/analysts.py $common --sites 800000 --warmup 30 --seconds 110 --drain 1

Each turn ran both loads. `--against` took the other program's latest file, where there was one.

**The first turn's paths gave no figure.** They were to have 100 points, within a limit of 180 s. The limit was a wrong guess: 2bd36ceb was interrupted before all twelve had ended. By a rule set beforehand, the later turns had 50 points, which took 103 to 120 s. So 2bd36ceb has only two runs of that load, and neither program has one of 100 points.

## 800,000 sites

Core-seconds and MB are those of the mean evaluation. "Host" is the seconds for which the host kept the cores waiting, in the whole turn.

| Run | Commit | Answers | An hour | Wait, s: mean | Median | Slowest | MB moved | Parcels | Core-seconds: tasks | Traffic | Rest | Gap | Tasks' share | Idle | Peak MB of a node | Host |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 2bd36ceb | 22 | 720 | 50.0 | 40.3 | 120 | 457 | | 142.6 | 6.0 | 10.8 | 29.1 | 76% | 8% | 2,933 | 33.0 |
| | fe7bc0c4 | 29 | 949 | 41.4 | 36.4 | 112 | 419 | 3,898 | 111.6 | 4.2 | 9.3 | 21.2 | 76% | 9% | 3,152 | 1.9 |
| 2 | 2bd36ceb | 23 | 753 | 48.6 | 42.8 | 115 | 467 | | 132.3 | 5.2 | 3.8 | 31.8 | 76% | 9% | 3,201 | 3.2 |
| | fe7bc0c4 | 30 | 981 | 40.5 | 35.9 | 95 | 429 | 3,834 | 109.5 | 4.2 | 7.0 | 21.4 | 77% | 9% | 3,149 | 1.0 |
| 3 | 2bd36ceb | 28 | 916 | 42.4 | 36.3 | 102 | 447 | | 110.1 | 4.3 | 8.9 | 20.7 | 76% | 9% | 3,022 | 0.6 |
| | fe7bc0c4 | 28 | 916 | 42.6 | 36.1 | 106 | 446 | 4,205 | 109.3 | 4.3 | 16.9 | 11.7 | 77% | 8% | 3,072 | 0.5 |

The gap is the part of a wait outside the evaluation's run, times its gang's cores. The rest is what its run held beyond tasks and traffic. 2bd36ceb does not count parcels, but its gangs have the same design.

The medians are 753 and 949 an hour, but **that is no gain to quote.** The host was busiest in the two slow runs, and in the quietest pair the two programs tie. One answer more or less is 33 an hour. The median peak is 4% higher, 3,149 MB against 3,022, which is within the range of 2bd36ceb.

| Case | An hour, by run: 2bd36ceb | fe7bc0c4 | Core-seconds in tasks: 2bd36ceb | fe7bc0c4 | MB moved: 2bd36ceb | fe7bc0c4 |
|---|---|---|---|---|---|---|
| cities (four analysts) | 262, 196, 294 | 360, 360, 294 | 120, 118, 90 | 88, 88, 89 | 382, 459, 358 | 319, 329, 359 |
| medium | 131, 98, 164 | 164, 131, 164 | 140, 140, 107 | 119, 115, 110 | 413, 445, 404 | 404, 419, 398 |
| strong | 98, 164, 131 | 164, 131, 131 | 154, 129, 115 | 121, 123, 117 | 446, 394, 411 | 411, 411, 424 |
| sphere | 131, 131, 196 | 164, 196, 196 | 157, 140, 122 | 127, 123, 120 | 651, 651, 636 | 630, 642, 642 |
| rings | 98, 164, 131 | 98, 164, 131 | 174, 142, 138 | 143, 125, 131 | 465, 417, 451 | 472, 416, 428 |

- The median gang had three nodes in every case and run. Twelve such gangs would need 36 nodes, which may explain the gap.
- On the rings, the rest was 25 to 59 core-seconds in five runs of six. Elsewhere it was under 6, but for 17 and 28 in the last run. It is not traced.
- In each run, 11 or 12 evaluations are listed as "timed out". That is the script's name for those that it cancels, as `--drain 1` does to each analyst's last. Their waits count only until then, so the waits above are too short. Nothing else was refused, and none took a second attempt.

## Whole paths at 30,000 sites

| Run | Commit | Answers | Seconds | An hour | Wait, s: mean | Median | 99th percentile | MB moved | Parcels | Core-seconds: tasks | Traffic | Rest | Gap | Tasks' share | Idle | Peak MB of a node |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 2bd36ceb | interrupted | | | | | | | | | | | | | | |
| | fe7bc0c4 | 792 | 120 | 23,828 | 1.80 | 1.66 | 4.73 | 29 | 698 | 3.64 | 0.29 | 0.38 | 0.06 | 83% | 12% | 653 |
| 2 | 2bd36ceb | 798 | 120 | 23,996 | 1.80 | 1.61 | 4.93 | 27 | | 3.63 | 0.30 | 0.31 | 0.06 | 85% | 12% | 623 |
| | fe7bc0c4 | 799 | 118 | 24,342 | 1.77 | 1.58 | 4.65 | 28 | 693 | 3.57 | 0.29 | 0.32 | 0.06 | 84% | 12% | 607 |
| 3 | 2bd36ceb | 781 | 109 | 25,737 | 1.68 | 1.52 | 4.26 | 27 | | 3.35 | 0.28 | 0.36 | 0.06 | 83% | 13% | 618 |
| | fe7bc0c4 | 784 | 103 | 27,483 | 1.57 | 1.41 | 4.47 | 27 | 687 | 3.14 | 0.26 | 0.35 | 0.05 | 82% | 13% | 610 |

Both programs sped up from run to run, by as much as they differ. The median gang had two nodes. None was refused. In every run of either program, one evaluation took a second attempt because its first was `inaccurate`.

## The answers

None was wrong by the script's checks. Wherever both programs had answered a point, **their log-likelihoods were equal.**

| Answers that were held against the other program's | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 800,000 sites, 2bd36ceb | 0 of 22 | 21 of 24 | 27 of 28 |
| 800,000 sites, fe7bc0c4 | 21 of 29 | 22 of 30 | 24 of 28 |
| 30,000 sites, 2bd36ceb | | 764 of 810 | 783 of 794 |
| 30,000 sites, fe7bc0c4 | 0 of 804 | 787 of 811 | 759 of 796 |

That shows that the fixes did not move these answers. It cannot show an error that both programs share: none was held against rotated sites, all double or the exact values on the rings.

## What this cannot show

- The nodes were processes of one machine. They shared its memory bandwidth and disk, and no parcel crossed a real network. So it says nothing of latency, lost nodes, or clusters of hundreds.
- At 800,000 sites an analyst got two or three answers in the window. That is the start of a fit, and no steady rate.
- A cost of a few percent would not show, and neither would one in a commit after fe7bc0c4.
- The [earlier figures](cost-since-555d46dc.md) are of another load, with three cases and five points in flight for each analyst. They cannot be compared with these. [Those before them](results/fourth-speed-round.md) went from 384 an hour at ff42fc08 to 792 at 3b8d252e, a gain of 2.1, and gained 2.2 to 2.7 at 55,000 to 140,000 sites. The target of 3 was missed. The host was busier during that run of ff42fc08, which may flatter the first gain by a quarter.

The command for those smaller sizes was:

    bench/institute.py --nodes 28 --data FOLDER --seed 90418 --warmup 8 --seconds 30 --drain 10
