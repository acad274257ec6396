# The main job of ed0e8cf2 against 2bd36ceb, on one machine

> Twelve analysts with 800,000 sites each, on 28 local nodes, in three alternating runs; and four paths on single nodes.

**ed0e8cf2 gives 1.4 times as many evaluations an hour:** 1,224 against 888, by the medians. The three pairs give 1.50, 1.22 and 1.33.
The aim of 2.1 times is for 499 machines, of which this says nothing. Paths on single nodes cost 1.20 to 1.45 times less, but **that of `strong` needed 1.38 times the memory.**

## How it was run

One virtual machine ran nothing else: 32 AMD EPYC cores with AVX2 but no AVX-512, and 128 GiB, on a shared host. The host kept the cores waiting for at most 3 s in a turn.
The two release builds took turns, 2bd36ceb first, with no untimed run. Both were driven by the scripts of ed0e8cf2, whose program made the datasets. Each pair had a seed that had not been used before, and so its own data and points.

    cargo build --release
    bench/datasets.py --seed SEED --datasets data {cities,medium,strong,sphere,rings}:800000
    bench/analysts.py --binary PROGRAM --datasets data --nodes 28 --seed SEED --sites 800000 --warmup 30 --seconds 150 --drain 1 \
        --json THIS.json --against OTHER.json

## Twelve analysts

Core-seconds and MB are those of the mean evaluation. [The baseline](baseline-of-2bd36ceb.md#800000-sites) explains the rest and the gap.

| Seed | Commit | Answers | An hour | Wait, s: mean | Median | Slowest | Core-seconds: tasks | Traffic | Rest | Gap | MB moved | Parcels | Peak MB of a node |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 8720521 | 2bd36ceb | 34 | 816 | 47.4 | 36.6 | 146 | 124.8 | 5.2 | 12.9 | 22.4 | 374 | | 3,261 |
| | ed0e8cf2 | 51 | 1,224 | 34.6 | 24.1 | 124 | 82.9 | 2.3 | 5.6 | 24.0 | 254 | 914 | **3,913** |
| 8720522 | 2bd36ceb | 37 | 888 | 44.4 | 33.1 | 107 | 106.6 | 3.9 | 7.9 | 24.1 | 365 | | 4,022 |
| | ed0e8cf2 | 45 | 1,080 | 38.3 | 27.9 | 97 | 92.5 | 2.6 | 4.0 | 25.8 | 273 | 965 | 3,313 |
| 8720523 | 2bd36ceb | 40 | 960 | 41.9 | 36.2 | 103 | 102.0 | 4.1 | 3.3 | 29.0 | 372 | | 3,467 |
| | ed0e8cf2 | 53 | 1,272 | 33.6 | 24.1 | 89 | 81.3 | 2.4 | 2.7 | 23.1 | 242 | 886 | 3,460 |

In every run the median gang had three nodes, and the cluster was 9% idle. So the gain here is that of the tasks: 1.50, 1.15 and 1.25.
The peak memory is 1.20, 0.82 and 1.00 times that of 2bd36ceb, and the medians are level.

| Case | An hour, by run: 2bd36ceb | ed0e8cf2 | Core-seconds in tasks: 2bd36ceb | ed0e8cf2 |
|---|---|---|---|---|
| cities (four analysts) | 240, 408, 360 | 456, 408, 504 | 103, 83, 80 | 78, 75, 66 |
| medium | 168, 144, 144 | 288, 216, 216 | 123, 112, 109 | 74, 90, 85 |
| strong | 96, 48, 120 | 144, 96, 144 | 185, 267, 131 | 104, 151, 111 |
| sphere | 120, 144, 168 | 168, 192, 168 | 126, 109, 109 | 91, 97, 95 |
| rings | 192, 144, 168 | **168**, 168, 240 | 122, 112, 116 | 85, 100, 83 |

Neither program refused a point or took a second attempt. After each window the script cancelled 10 to 12 evaluations. Their waits count only until then, so the waits above are too short.

Of the 112 answers of 2bd36ceb, 107 were at points that ed0e8cf2 answered too. The two were at most 7.1e-10 of the log-likelihood apart, and 0.09 of the sum of their bounds. The other 45 answers of ed0e8cf2 had no second opinion.

## Paths on single nodes

    bench/paths.py --against OLD --seed 8720531 --sites 100000 --jobs 4 --threads 8 --opinions 0 --timeout 60 \
        strong-8720531 cities-8720531 alike-8720531-sphere alike-8720531-roads

This is **one run,** after those above. Each program had a node of eight threads for each case, and they took each point in turn.
A wrapper began no point after 330 s, a limit set beforehand, so only the path of `strong` is whole. All count from the upload. A cell is old/new.

| Case | Points, of the path's | Core-seconds | Gain | Anchors | Peak MB | Growth |
|---|---|---|---|---|---|---|
| strong | 127 of 127 | 1,292/1,077 | 1.20 | 6/7 | 1,697/2,346 | **1.38** |
| cities | 129 of 150 | 1,294/1,081 | 1.20 | 15/7 | 2,770/1,704 | 0.62 |
| sphere | 71 of 138 | 1,362/1,075 | 1.27 | 24/10 | 2,323/2,432 | 1.05 |
| roads | 99 of 143 | 1,373/950 | 1.45 | 17/9 | 3,245/1,718 | 0.53 |

The geometric mean of the gains is 1.27. Every point was answered at the first attempt, and all 426 pairs of answers agreed within their bounds.
The larger peak of `strong` was not traced. [An earlier comparison](later-paths-against-2bd36ceb.md) also found large peaks that came to either program.

## What this cannot show

- An analyst got one to seven answers in a window. That is the start of a fit, and no steady rate. One answer more is 24 an hour.
- The nodes were processes of one machine, in gangs of three. The waits of wide gangs and of a real network play no part.
- A path that was cut short has more than its share of anchors, of which ed0e8cf2 takes fewer. That may flatter the gains of the sphere and the roads.
- The sphere and the roads had the model of `medium`. Smooth fields with little noise were not timed.
- An error that both programs share would not show.
