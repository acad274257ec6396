# Sites in towns filled one node of a gang

> A node that has the sparse sites round a town kept the moments of nearly the whole dataset. Those now give way, and a shortage confines the search.

**Found** by the independent testing of limits, at 5f7bdd7f. For 750,000 sites in 40 towns, with a tenth of them in between, `cholla plan` gave a peak of 790 MiB on 20 nodes. Nodes of 1,280 computed twice, and refused it.

**Cause.** A cell among sparse sites is wide, so it is near every cell of a town beside it. Their pair is put together from the children's, down to level 1, and each of those needs its moments.
A node made them from the sites and kept them, at 18 kB for 64 sites. By a sampling profile of the heap:

| MB live | The fullest node | The median |
|---|---|---|
| moments that it had made | 304 | 134 |
| pairs | 291 | about 180 |
| rotations | 133 | 46 |
| all | 953 | 550 |

*Wrong guess:* that the search for predictors was the cause, as at [a hollow edge](../decisions/confined-search.md). On nodes of 1,080 MiB a confined search was refused too.

**Fix.**

- A node keeps the first level's moments for its share and a usual halo. Any further ones are a cache, which is emptied at the ceiling as the window of pairs is (`multiscale/src/moments/outlying.rs`). They come again with the same bits, and each is held against its checksum when it is freed.
- If an attempt on a surface of 80,000 sites outgrows its memory, and the cluster has not twice as much or that has failed too, the next one is *frugal*. Its search is confined. A fit's later points learn that.
  It changes an answer's last digits, so neither a lost node nor other work brings it on.

The 750,000 now pass at the first attempt on 1,040 MiB, the least that the plan accepts, with the same bits and in 149 core-seconds. With room to spare they took 146.

We did not price towns higher. Admission does not see the sites, and a higher price for all would refuse work that ends today.

**Cost.** A cell beyond the share is read under a lock. A fit's saved experience has one more field. An evaluation that is going to be refused can take one more attempt.

**What is open.** That node still keeps the rotations and the sites of the towns that it borders, at about 230 bytes a site. So one town of many millions needs a large node, on any gang. The plan's `resident_bytes` is still that of even sites.

**Tests.** `tests/bugs/memory/plan_accepts_clustered_sites_that_the_cluster_then_refuses.py`; one in `multiscale/src/basis.rs`, and one in `policy/shortage.rs`.
