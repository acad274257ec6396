# Shares were counted in whole nodes, whatever the work

> Five faults of sharing: four came from what admission counted, and one from a cache with no shares.

**How it showed.** In a stress test of the service, at 2bd36ceb:

| Case in `tests/bugs/sharing` | What was seen |
|---|---|
| `an_analysts_tiny_evaluation_waits_for_their_own_long_one` | 30 sites waited 25 s, among six busy analysts on three nodes |
| `idle_shares_keep_a_large_evaluation_on_one_node` | three analysts who asked for 0.05 s of tasks in all kept another on one node of four |
| `a_batch_of_small_points_uses_one_worker_of_four` | 240 points took 4.8 s in one fit, and 1.4 s in eight |
| `many_small_evaluations_keep_a_gang_queued` | a gang of five was still queued after 665 answers of others |
| `many_fits_push_out_each_others_predictors` | one analyst's 70 fits changed another's last digits |

**Cause.** A run counted as a node, and a node as one run. But what a node divides between analysts is the time of its workers, its memory and its 16 places.

**Fix.** A run is charged what it takes from other analysts, and no more (`record/src/admission/division.rs` and `gang.rs`).

- Work that is forecast at under 50 ms is *light*. A light run takes one worker. An analyst or a fit whose whole backlog is light counts for a quarter of a node, and has no node kept between its points.
- A quick run beside its owner's other runs takes nothing from anyone else, since workers are divided by analyst. So it may start there, also in the small lane.
- What is kept for the longest-waiting evaluation includes a place on each node, as well as memory.
- The files of predictors are evicted as parsed datasets are: from the analyst who has most. Each is charged at least a 1,024th of the room, so one limit replaces two.

| Option | Verdict |
|---|---|
| Light work counts for nothing | A hundred such analysts do fill the nodes, and a wide gang would crawl among them |
| Light work may start anywhere | One analyst's thousand tiny fits would then halve every other gang |
| Any run may join its owner's others | Long ones would take the memory of shared nodes for hours |

**Cost.** A light analyst's node may be shared with a large evaluation, whose task then runs beside theirs. While an evaluation waits, a node takes 15 further runs and not 16.

**What is left.** The README's two long waits are not of this family. [A run that fills the cluster](long-run-keeps-its-memory.md) needs one whole turn, and [crowded cores](work-crawls-among-many-fits.md) have no time to divide.
