# The main job against the first version

> Twelve analysts with 40,000 sites each, on 28 local nodes, in three alternating runs.

**c1b570f1 gives 16 times as many evaluations an hour as ab7a414:** 18,740 against 1,158, by the medians. The three pairs give 16.1, 16.2 and 15.8.
The size is a twentieth of the main job's, since the first version factors the whole matrix. Even here it gets only about 30 answers in a run.

## How it was run

One virtual machine ran nothing else: 32 AMD EPYC cores with AVX2 but no AVX-512, and 128 GiB, on a shared host. The two release builds took turns, ab7a414 first, with no untimed run.
Both were driven by the scripts of c1b570f1, whose program made the datasets. Each pair had a seed that had not been used before, and so its own data and points.

    cargo build --release
    bench/datasets.py --seed SEED --datasets data {cities,medium,strong,sphere,rings}:40000
    bench/analysts.py --binary PROGRAM --datasets data --nodes 28 --seed SEED --sites 40000 --warmup 20 --seconds 90 --drain 1 \
        --json THIS.json --against OTHER.json

The reports of ab7a414 lack two fields that the script reads. So for both programs it was started from this file, in `bench/`:

```python
import sys

import analysts
import harness

read = harness.Client.read


def padded(*arguments, **keywords):
    evaluation = read(*arguments, **keywords)
    if report := evaluation.get("report"):
        report.setdefault("method", "cholesky")
        report.setdefault("core_seconds", {"tasks": report.get("task_seconds"), "traffic": 0})
    return evaluation


harness.Client.read = padded
if __name__ == "__main__":
    sys.exit(analysts.main())
```

## The runs

Core-seconds and MB are those of the mean evaluation. "Host" is the seconds for which the host kept the cores waiting, in a turn that used about 3,000.

| Seed | Commit | Answers | An hour | Wait, s: mean | Median | Slowest | Core-seconds in tasks | MB moved | Median gang | Idle | Peak MB of a node | Host |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 8710411 | ab7a414 | 27 | 1,080 | 34.4 | 33.7 | 60.8 | 87.7 | 4,813 | 5 | 5% | 1,800 | 362 |
| | c1b570f1 | 434 | 17,342 | 2.50 | 2.15 | 8.9 | 5.11 | 28 | 2 | 9% | 704 | 255 |
| 8710412 | ab7a414 | 29 | 1,158 | 31.8 | 30.1 | 63.3 | 71.1 | 4,212 | 5 | 7% | 1,883 | 361 |
| | c1b570f1 | 469 | 18,740 | 2.29 | 1.97 | 6.5 | 4.71 | 27 | 2 | 9% | 633 | 235 |
| 8710413 | ab7a414 | 32 | 1,280 | 30.5 | 32.2 | 52.1 | 79.1 | 4,632 | 5 | 6% | 1,751 | 446 |
| | c1b570f1 | 506 | 20,229 | 2.12 | 1.90 | 9.1 | 4.34 | 25 | 2 | 9% | 723 | 170 |

| Case | An hour, by run: ab7a414 | c1b570f1 | Core-seconds in tasks: ab7a414 | c1b570f1 |
|---|---|---|---|---|
| cities (four analysts) | 400, 439, 480 | 4,715, 5,194, 6,037 | 73, 62, 74 | 6.1, 5.5, 4.8 |
| medium | 160, 160, 240 | 3,596, 3,556, 4,118 | 106, 78, 72 | 4.4, 3.6, 3.8 |
| strong | 120, 120, 160 | 2,957, 3,436, 3,118 | 128, 125, 116 | 4.4, 4.5, 4.1 |
| sphere | 200, 280, 240 | 1,878, 1,878, 1,959 | 75, 50, 57 | 6.9, 6.8, 6.4 |
| rings | 200, 160, 160 | 4,196, 4,675, 4,997 | 92, 86, 100 | 4.3, 3.9, 3.7 |

The sphere gains least, 7 to 9 times. Neither program refused a point or took a second attempt.
After the window, the script cancelled 11, 11 and 12 evaluations of ab7a414, and 1, 1 and none of c1b570f1. Their waits count only until then, so those of ab7a414 are too short.

## The answers

All 92 answers of ab7a414, those from outside the windows included, were at points that c1b570f1 answered too. The two were at most 1.35e-10 of the log-likelihood apart, and 0.08 of the sum of their bounds.
The other 1,579 answers of c1b570f1 had no second opinion.

## What this cannot show

- The host kept the cores of ab7a414 waiting longer, by 4 to 9% of a turn's processor time. That may flatter the gain by as much.
- An analyst got one to four answers from ab7a414, and 22 to 64 from c1b570f1. So the two rates are of different stretches of the same paths, and one answer more moves the first by 40 an hour.
- The gain at 800,000 sites was not measured, and ab7a414 was not tried at any other size. Its AMX kernels play no part on this machine.
- The nodes were processes of one machine, so the 4 to 5 GB that ab7a414 moves for an evaluation crossed no real network.
