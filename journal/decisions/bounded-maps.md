# What a node of a map collects is bounded

> Three limits, which go by the frames alone, so that no layout of the data or of the new sites brings a node all the rows.

**Problem.** [One batch could collect the whole dataset](../bugs/a-map-collects-all-rows.md). Every rule for what is near was a distance, and any distance can hold all the sites.

## The design

| Limit | Bounds |
|---|---|
| A batch of new sites is halved while over 32 parcels lie within a quarter of its diagonal | the rows of `X` that the treecode opens |
| A batch has 64 *candidates*, and only those can be near. They are the parcels that look largest from it: with the least gap for their diagonal | the rows of `Sigma X` that it regresses on |
| A round ends before its batches' candidates are over twice one batch's, and a node's share | what a node holds at once |

The first two do not depend on the gang, so nor do the bits. Where noise dominates, a batch has as many more candidates as the noise asks for at the median density of the nine that look largest. So an island does not raise their number. It is at most 256, and 64 in [a frugal attempt](../bugs/towns-fill-a-node.md).

| Other ways | |
|---|---|
| The nearest 33, as above four million sites before | It left the margin and the noise unbounded, and those are what an island widens. By plain distance, one town also takes every place |
| A limit only after a shortage | It keeps the earlier variances on large nodes. But a tight cluster would factor the matrix twice for every map over a coast |
| Rounds by the parcels that are truly near | That depends on a target's distance from the sites, which a plan may not read |

## What it costs

380,000 sites on five nodes of 4,000 MiB, and a grid of 4,900 cells that reaches a fifth of a side beyond the data. One run each, on crowded cores: before, and then now.

| Data | Variances, as a share of those before | Cells in the warning | Core-seconds | MiB on the fullest |
|---|---|---|---|---|
| a square with a hole of radius 0.3 | 0.998 to 1.001 | 18; 18 | 116; 108 | 1,490; 1,234 |
| the same, with a range of 0.5, a smoothness of 1 and a nugget of 1 | 0.995 to 1.077 | 2,955; 2,953 | 322; 337 | 1,252; 1,104 |
| 40 towns, and a tenth of the sites between them | 0.999 to 1.001 | 0; 0 | 79; 65 | 1,506; 1,314 |
| 40 towns alone | 0.999 to 1.007 | 0; 1 | 110; 103 | 1,660; 1,382 |

The means moved by at most 0.0005 standard errors.

## A smooth field with noise

The independent testing of maps found that noise still raised the candidates without limit. At 750,000 sites, with a range of 0.5, a smoothness of 2.5 and a nugget of 1, one new site took all 184 parcels. Five new sites there:

| Most candidates | Variances, as a share of those from all | Sites in the warning |
|---|---|---|
| all | 1 | none |
| 64 | up to 1.004 | 3, by at most 3.3% |
| 24 | up to 1.058 | 5, by at most 96% |

So a limit of 64 would bring warnings to maps that have none on roomy nodes. The limit is 256, which changes nothing up to a million sites, and a node that cannot hold those gets 64 at a further attempt. No forecast counts them.
Digests with local means in place of samples would need far fewer, and are not built.

## What is not bounded

The treecode reads `X` on all the sites within the covariance's reach if a parcel has no moments. The node asks for that memory first, so the work is refused and nothing is overrun.

- With four coordinates nothing is interpolated, at any size.
- A frame that is wide along three axes would have more nodes than a parcel has sites. Groups do have moments, but there are none up to 256 parcels, which is a million sites.
  The independent testing of maps found this on a track in time, and the open case is `memory/a_track_in_time_brings_one_node_all_the_rows`. Groups at every size would mend it, but their digests take 1.9 MB each, which a short range does not win back.
