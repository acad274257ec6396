# Accepted work runs out of memory

> Partly open. What a map collects is [now bounded](a-map-collects-all-rows.md), but the forecast is for even sites.

**Found** by the independent testing of limits, at 5f7bdd7f. No number was wrong.

| At 750,000 sites, on 20 nodes of 1,300 MiB | Cause, by reading |
|---|---|
| For 40 towns the plan says 790 MiB, and nodes of 1,280 run out | Halos are priced for even sites, and a shortage never confines the search |

That needs about 25 GiB and minutes, and is not in the suite. `memory/plan_accepts_a_gradient_that_the_smallest_nodes_refuse` is: on nodes of 128 MiB the uncounted part is cut to 32 MiB, and an idle node has 45.
