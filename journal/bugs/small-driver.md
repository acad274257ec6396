# A small node failed the fits that it was given

**How it showed.** A node of 256 MiB joined three of 4 GiB. When a large one was lost, its fit went to the small one and failed for good as `too_large`. New fits could too, and that node refused to open them. Found by a tester of the core.

**Cause.** A fit goes to the member that drives fewest, whatever its memory, and a driver took its own limit for the cluster's.

**Fix.** Such a driver reports the search as [stalled](search-on-a-full-node.md), and the leader gives it to the member with most free among those that could hold it. These moves are not counted, since each is to a larger node.
The fit is `too_large` only if no member that counts for it could. If those that could stay away or sick for 160 failure timeouts, it fails as `unavailable`. A small node opens such a fit unchecked.

**Test.** `tests/bugs/memory/a_small_node_fails_the_fits_that_it_is_given.py`.

Cost: such a fit begins a few heartbeats later. Unsuitable options that were sent to a small node show as a failed fit.
