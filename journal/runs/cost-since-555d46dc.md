# What the fixes since 555d46dc cost the main job

> What the fixes since then cost the main job.

**No time that three runs can show, but the fullest node's peak is about 0.6 GB higher.** Twelve analysts with 800,000 sites each shared 28 nodes of one thread, on a virtual machine of 32 AMD EPYC cores that ran nothing else. The two release builds ran in turn.

    bench/analysts.py --nodes 28 --sites 800000,800000,800000 --seed 90417 --warmup 30 --seconds 150 --drain 1 --verify 0

| Run | Commit | Evaluations an hour | Idle | GB moved | Peak GB of a node | Median seconds until saved |
|---|---|---|---|---|---|---|
| 1 | 555d46dc | 864 | 8.1% | 13.3 | 2.94 | 153 |
| | 90297500 | 936 | 8.4% | 14.8 | 3.70 | 148 |
| 2 | 555d46dc | 936 | 7.9% | 14.3 | 3.16 | 146 |
| | 90297500 | 1,032 | 8.4% | 15.4 | 3.78 | 120 |
| 3 | 555d46dc | 1,128 | 7.8% | 16.3 | 3.28 | 114 |
| | 90297500 | 1,104 | 7.6% | 16.6 | 3.69 | 116 |

bd23673d has the [stand-in threads](../bugs/long-task-stalls-others.md) too. It was timed on a busy host, which kept the cores waiting for 300 to 1,000 of some 6,000 core-seconds a run. Its runs had only 22 to 31 answers, and two of three had 6% fewer.

| Run | Commit | Evaluations an hour | Idle | GB moved | Peak GB of a node | Median seconds until saved |
|---|---|---|---|---|---|---|
| 1 | 555d46dc | 528 | 7.5% | 9.1 | 2.53 | 183 |
| | bd23673d | 672 | 7.9% | 11.0 | 3.21 | 181 |
| 2 | 555d46dc | 744 | 6.8% | 11.3 | 2.98 | 173 |
| | bd23673d | 696 | 6.6% | 11.5 | 3.47 | 181 |
| 3 | 555d46dc | 743 | 6.8% | 11.5 | 2.90 | 180 |
| | bd23673d | 696 | 6.7% | 11.4 | 3.36 | 180 |

Each node's `--memory` was 4.23 GB. An earlier comparison had no such rise in memory, so that came after 1503f7b6. It is not traced.

| Run | Commit | Evaluations an hour | Idle | GB moved | Peak GB of a node | Median seconds until saved |
|---|---|---|---|---|---|---|
| 1 | 555d46dc | 792 | 7.7% | 11.7 | 3.19 | 156 |
| | 1503f7b6 | 792 | 8.1% | 13.0 | 2.97 | 169 |
| 2 | 555d46dc | 984 | 8.4% | 14.3 | 3.16 | 137 |
| | 1503f7b6 | 1,008 | 8.0% | 15.3 | 3.21 | 122 |
| 3 | 555d46dc | 984 | 7.8% | 14.7 | 3.62 | 133 |
| | 1503f7b6 | 1,080 | 8.2% | 16.0 | 3.27 | 116 |

Each run on the quiet host has only 33 to 47 answers, from the start of the fits, and each build's own runs differ by a sixth or more. So a cost of a few percent would not show.
No evaluation needed a second attempt. The answers passed their own checks, but had no second opinion. Those that the window's end cut off were cancelled, 18 to 27 a run.

What single fixes cost other work is in [their own files](bugs-since-04f2766.md).
