# A map takes distant parcels in groups

> Every node of a map was sent a digest of every span. At a hundred million sites that is 5 GB, so distant spans now come four, sixteen or 256 at a time.

**Problem.** On a stored dataset a node [collects the solution round its targets](stored-form.md#maps), and a digest of each other parcel. A digest has about 220 kB, and a hundred million sites have 24,414 parcels.
We found this by reading the forecast, before any run. Four more things grew with the whole dataset:

| At a hundred million sites, by a count | |
|---|---|
| Digests on each node | 5.4 GB |
| Tiles that each node asked for news of | over 70,000, on all other nodes |
| Distant sites that each batch was offered as predictors, at four a parcel | 98,000 |
| The treecode's empty slots, all of which each batch inspected | 2 million, twice |
| Frames that each batch sorted, for each of 64 targets | 24,414 |

## The design

Above 256 parcels, they are gathered four by four until at most 256 boxes are left (`farfield/src/forest.rs`). The treecode and the choice of predictors both walk down from those. Up to 256 parcels, which is a million sites, nothing changes.

- **A group's moments** are the sum of its parcels' *summands*, each of which is taken from the sites at the group's own nodes. So they are the moments that the treecode would make of any box, and its bound and its count of roundings hold as they stand.
- **A group's sample** takes from its members' samples in turn. A batch is offered as many sites of a group as it would be of its parcels together, but for the least of four a parcel.
- A node's list of what it reads is now the gate of its chain, so it hears only of those tiles.

| Other ways | |
|---|---|
| Moments from the members' moments | It spares the summands, which are 110 Mflop for each parcel and tier in the plane. But it is exact only if no member has fewer nodes along an axis than its group, so it needs a new lemma. Not built. |
| Groups of sixteen | Half the summands, but by a count twice the digests on a node. Not built. |
| Groups at any size | On the sphere a summand takes over ten times as long, which a small gang would not win back. |

## Rounds

This section and the next are superseded in part: [both limits now hold at every size](bounded-maps.md).

A node's targets lie over 50 to 85 parcels, and it collected all of those and their surroundings at once: up to 1 GB. Above 1,024 parcels it now collects for eight batches at a time, which is 200 to 400 MB, and frees that before the next *round*.
The rounds do not overlap, so a node waits for each one's tiles, and fetches the distant digests again. To overlap them would hold two at a time.

## Targets deep in a gap

Such a target is offered every site within four times its distance from the data. In the hole of the rings that is all of them. So above 1,024 parcels, a batch that would have over 64 near it takes the nearest 33, and samples of the rest.
Its variances are never too small, and the usual warning counts those that may be over 1% too large. Where noise dominates there is no such limit, and a node that cannot hold what it needs stops the attempt.
