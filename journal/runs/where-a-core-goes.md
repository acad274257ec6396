# Where a one-core machine's time goes in the main job

> What the kernel and the tunnels take beside the tasks, by the packet and by the byte.

**The question.** On 499 machines a point held 146 core-seconds, of which 61 were tasks and 11 the node's own threads for traffic. The model's prices for bytes and parcels explain only about 20 of the other 74.
One machine cannot say where the rest goes, since loopback has no tunnel and its nodes share their cores. So one analyst's path is run on 42 machines, while each counts its processes' time, its packets and its idle time.
