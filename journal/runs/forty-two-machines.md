# The main job's paths on 42 machines, against 2bd36ceb

> What fewer parcels, cheaper kernels and early products gain where traffic is dear.

**The questions.** Over loopback a parcel is nearly free, and local nodes share their cores, so one machine cannot answer these:

1. How much shorter is one analyst's wait, for each dataset?
2. Does it pay to begin a product before the unions above it are done? In the model, whose links never stall, it does not.
3. How long does a whole fit take?
4. On 128 machines: what do three analysts wait when a rack with the leader is cut off, and are 84 or 128 nodes quicker than 42?
