# A lone node outgrew its plan at millions of sites

> Its products took about a sixth more for each site than was forecast. Up to 800,000 sites, the node's other reserves hid that.

**Seen** [in a review](../runs/review-of-pieces-and-time.md#admission). With a gradient of 2.2 million sites, a node on the least memory that admitted it ran for two minutes, and was refused as `too_large`.

**Cause.** On `cholla simulate --case medium --sites 2200000 --seed 1` with four threads, a30d9597 reached 10,159 MiB in the product, and 10,649 with the derivatives. Its plan said about 8,750 for both.
Less what an idle node holds, that is 4.6 and 4.8 kB a site, where the forecast grew by 4.2. It counts the usual probes, though this case's pilot [asks for more](../decisions/memory-a-site.md), and none of the derivatives' packages. I did not profile it again.
What a node sets aside for connections, requests and received tiles covers the difference at 800,000 sites, but hardly grows beyond 4 GiB.

**Fix.** Each site beyond 800,000 adds 400 bytes to a lone node's forecast, or 800 with derivatives. The least memory for that case rises from 10,200 to 11,300 MiB. On that, it was answered at the first attempt, with 10,822 MiB at its peak. That is one run.
Gangs, and smaller datasets, are priced as before. `tests/test_plan.py` holds the plan to these figures.

**Left.** The plan's figure for the resident peak is still up to a tenth too low at this size. Data that needs far more probes than the benchmark cases can outgrow any forecast: pure noise on as many sites, whose log-likelihood is near zero, was stopped on 14 GiB.
