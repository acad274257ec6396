# The fullest node of a gang holds far more sites than admission allowed (partly open)

**How it showed.** `plan` accepted 410 machines for a hundred million sites, which [failed on 496](../decisions/hundred-million.md#a-hundred-million). With four large replicates, some nodes held two of them whole. Found by our own runs on separate machines.

**What we looked at.** A patched build logged a backtrace for every record that a member fetched. That was on one machine, with a million sites in four replicates on 24 nodes. Three nodes held over 500,000 sites, one for each border between replicates, and the median 260,000.
Beside the ordering, the fullest fetched:

| Records | For |
|---|---|
| 49 | planning the far field, which looked into both regions of a pair before it chose the one to cut. A region that spans the gap between two replicates is paired with all the regions of both |
| 40 | the moments of cells, in a band's far pairs. A node that was not sent a cell's moments makes them from all its sites (`multiscale/src/multipoles.rs`), and the halo goes by hops, not by the pairs |
| 35 | the cells seen across gaps, as every node does |
| 31 | boxes of the first level, each of which fetches its whole chunk, as on every node |

**Fix.** The far field looks only into the region that it cuts. In one run of each build, the answer had the same bits, and the fullest node held 406,000 sites, not 541,000.
But the highest peak only fell from 1,076 MiB to 1,059. No test shows this change, since it takes that many nodes.

Admission allowed 260 times the root of the sites beyond a node's share, but at most 400,000. Without that cap it is 2.6 million at a hundred million sites, which is what the fullest node had. So the cap is gone, and `plan` goes by the same figure.
It asks for 603 machines of 4 GiB, not 404.

**Cost.** Ten million sites need 37 such machines, not 35. Four million need 15, as before.

**What is open.**

- **The full size was not run again,** so no number of machines is known to answer a hundred million sites.
- We guessed that the second row was the cause there, and **that was wrong.** When single members of that gang were run, their bands fetched at most 77,000 sites. The cause was the search for predictors along the rims of the rings,
  which is [now confined](../decisions/confined-search.md). That took the fullest member that we ran from 5.0 to 1.95 GB. Admission has not been fitted to it.
- The second row stands for replicates, and its cure would be to send each node the moments that its bands' pairs read (`multiscale/src/reach.rs`). So a node at a border between replicates still holds more than the others. At a size that a test can afford, memory hardly shows it:
  with 240,000 sites in three replicates on ten nodes, the fullest had 549 MiB and the median 484, against 428 and 400 without replicates.
  The count of sites does. Of 200,000 in three strips on 16 nodes, each held 49,000 to 110,000, against 23,000 to 50,000 on one strip of the same area.
  The open case is `tests/bugs/memory/large_replicates_double_the_sites_of_some_nodes.py`.
- On busy cores, the fullest of 16 nodes at times holds half the rows of two replicates. `test_no_node_holds_half_the_rows_of_a_richer_model` met that once in CI, and is then an expected failure.
  In ten more runs it held 53,000 to 66,000 of 163,840, and in ten of 5f7bdd7f 53,000 to 86,000. We take it for the same cause, with borrowed work on top, but have not shown that.

**Test.** `tests/test_plan.py` has the clusters that failed, and the one that held ten million sites.
