# Where a gang waits

**Questions for 42 separate machines.** A first point took 12 s there, where its tasks account for about 7, and a whole fit 22.5 s. Local nodes order the sites in half a second and have no such gap.

1. Where do those seconds go, from the upload to the estimate?
2. What does a core do while a later point counts it as idle?
