# Where a one-core machine's time goes in the main job

> What the kernel and the tunnels take beside the tasks, by the packet and by the byte.

**The question.** On 499 machines a point held 146 core-seconds, of which 61 were tasks and 11 the node's own threads for traffic. The model's prices for bytes and parcels explain only about 20 of the other 74.
One machine cannot say where the rest goes, since loopback has no tunnel and its nodes share their cores. So one analyst's path is run on 42 machines, while each counts its processes' time, its packets and its idle time.

**The run.** 6fabb936, which has the speed of 2bd36ceb, in the `quick` profile. The machines were AMD EPYC with AVX2 only. One analyst walked the first 21 points of a path on `cities`, with 800,000 sites:

    bench/analysts.py --server URLS --seed 550127 --sites 800000 --analysts 1 --cases cities --warmup 15 --seconds 105

A point took 5.5 s, moved 1.4 GB in 35,000 parcels, and had 102 core-seconds of tasks. These are the means of the 42 machines over 40 s of that, from `/proc`:

| | Seconds | Share | Least and most |
|---|---|---|---|
| the worker | 18.3 | 46% | 14 to 21 |
| idle | 11.5 | 29% | 8.2 to 16.6 |
| the tunnel's threads, and the kernel's for them | 4.8 | 12% | |
| the node's threads for traffic | 2.4 | 6% | |
| taken by the hypervisor | 2.4 | 6% | 1.5 to 5.0 |

A machine sent 217 MB in 22,000 packets, and switched threads 4,500 times a second. Only 0.057 s of a wait lay outside its run.

**What follows.** At the 5 ns that a byte [costs each end](../decisions/what-a-gang-adds.md), bytes are 2.2 of those 7.2 s of traffic, or 5% of a core. The rest goes by packets and wake-ups.
So the guess that bytes decide the main job was wrong for these machines: halving them would gain 3%. The tasks come first, with AVX2, and then idle time and parcels.

A gang of 42 does 25% more work than one node at a later point: 116 core-seconds against 92, by `perf` on `examples/gang` with AVX2 and a crowded host. No function has over a tenth of that excess.
The largest are entries (2.4), the far field's near products (2.4), and moments that a node makes again after its share has moved (2.5).
