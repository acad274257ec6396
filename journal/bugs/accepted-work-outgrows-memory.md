# Accepted work runs out of memory

> Open. Nothing bounds the rows that one batch of a map collects, and the forecast is for even sites.

**Found** by the independent testing of limits, at 5f7bdd7f. No number was wrong.

| At 750,000 sites, on 20 nodes of 1,300 MiB | Cause, by reading |
|---|---|
| One new site outside the data takes a node to 1,560 MiB, or gets the map refused | `Gathered::stations` copies all that a batch is offered. A gap brings all within four times its depth near |
| One station on a far island gets a validation refused | Its parcel gets a huge frame, and a batch takes all within a quarter of the widest |
| Three listed sites are refused, where four are answered | The batches are a power of two, rounded down, and each takes the box round its targets |
| For 40 towns the plan says 790 MiB, and nodes of 1,280 run out | Halos are priced for even sites, and a shortage never confines the search |

Those need about 25 GiB and minutes each, and are not in the suite. `memory/plan_accepts_a_gradient_that_the_smallest_nodes_refuse` is: on nodes of 128 MiB the uncounted part is cut to 32 MiB, and an idle node has 45.
