# One batch of a map collected all the rows

> A new site outside the data, an island station, or three scattered new sites took a node past its memory, or got accepted work refused.

**Found** by the independent testing of limits, at 5f7bdd7f, with 750,000 sites on 20 nodes of 1,300 MiB. No number was wrong.

| How it showed | Cause |
|---|---|
| One new site outside the data took a node to 1,560 MiB, or got the map refused | A gap brought all within four times its depth near. The batch then copied those rows, without asking for the memory |
| One station on a far island got a validation refused | Its parcel had a huge frame, and a batch took all within a quarter of the widest |
| Three listed sites were refused, where four were answered | The batches were a power of two, rounded down, and each took the box round its targets |

**Fix.** [Three limits](../decisions/bounded-maps.md) hold at every size. A batch reads its rows where they were collected, and asks for the memory of its stations first.
The treecode's moments are freed with their round. Before, a node kept those of every parcel that it had opened, which by a count is 1.5 MB each.

On those 20 nodes the three now end with peaks of 967, 1,126 and 758 MiB.

**Cost.** From 65 parcels, which is 131,000 sites, a variance deep in a gap can be a little larger than before. It is still never too small, and the same warning counts those beyond 1%. The decision has the figures.
A node whose targets are scattered collects in more rounds, and reads the digests for each.

**Tests.** `crates/likelihood/tests/stored/collections.rs` counts the parcels that a round reads, and holds each map against the one from all sites. Four cases in `tests/bugs/memory` count the same in a real cluster's trace:
`one_new_site_outside_the_data_takes_a_node_beyond_its_memory`, `one_new_site_outside_the_data_gets_an_accepted_map_refused`, `one_remote_station_gets_a_validation_refused_and_overruns_a_node` and `a_prediction_at_three_sites_needs_far_more_memory_than_at_four`.
As they were found, each needed 25 GiB.
