# Under steady replacement of nodes an evaluation never ends

**How it showed.** Three nodes were replaced in turn. An evaluation of 4 s stayed near half way through some twenty replacements, and was then refused as if it had killed them.
The checker's `work_goes_on` had broken in four runs on three nodes. The independent testing of the journal's suspicions made the small case.

**Cause.** There were three.

- A finished tile had no second copy, so each heir made a whole share again, and the next loss came before it had.
- The record counted the owners that a tile had outlived, whether or not the run was getting anywhere.
- Under load a gang has one node. Its death starts the work over, on another gang of one.

**Fix.**

- Once a run has lost half as many members as it began with, each keeps spares of the tiles of the member before it (`ptg/src/engine/spares.rs`). An heir asks every member what it holds, and fetches that.
- The gang's first member tells the ledger whenever the oldest unfinished tile of the whole gang has moved on. Only later deaths count against the run. Work that kills its nodes cannot pass the tile that does so, and is still refused.
- Work of a second or more that a death has made start over gets two nodes at least, even if it has lost one of them before.

| Option | Verdict |
|---|---|
| Checkpoints on disk | A replaced node takes its disk with it, so they would have to cross the network too, and be stored, charged and erased |
| Spares from the start | Every calm run would move its whole factor, and hold it twice |
| Spares from the second loss | A wide gang that loses one rack would pay the same, though it is about to end |
| **Spares once half the gang has turned over** | Chosen. Only a run that lasts for a good part of a node's life pays |

Only the last was built. No message about a spare has to arrive, since any tile can still be made again. So spares need no reservation: a node stops fetching them at 70% of its ceiling, and drops them at 85%.

Not every tile can be taken over. `Halo`, say, leaves something on its node that later tasks read, so classes are listed one by one (`Class::is_self_contained`). For the same reason a spare is finished only after the heir's earlier tiles.
Private tiles, which their node frees early, were left out at first. In the simulator a sparse factor then never ended, since each heir spent its life on the parts of sweeps that were long finished. They are now kept too.

**Full nodes** kept no spares at first. A gradient of 120,000 sites on nodes of 1,300 MiB was refused after 34 replacements in one run, and saved after 11 in another. A node that is short of memory now keeps its spares, and the tiles that it frees early,
in one temporary file (`node/src/evaluating/cellar.rs`). The engine waits for that disk. If it hangs, the node is sick and leaves the gang.

**Work that asked for one node** was refused in the checker's churn (seed 177809), after seven starts on one node each. It now gets two once it has started over twice.

**The disk did not close the case of full nodes.** A log of every task then showed three more causes:

- The first loss left a gang of two for good, though a new node came within a second. One of the two was then always catching up. A narrow gang now waits for a joiner if its members would have no room for spares (`record/src/admission/heirs.rs`).
- An heir never freed its local tiles, nor those that it had kept for its own heirs while memory was ample. So it ran out of memory at 80%, and all started over. It now moves the latter to its disk, and a sole heir frees the former.
- Each heir made all its residuals again: 8 s in a run whose first making took 2. They now have spares, which are taken only together with those of their sums (`Graph::sequel`).

| With 16 replacements at most | Outcome |
|---|---|
| Before | started over after 11 |
| Freeing, and spares from the first loss of three | at 94% after 16 |
| All three, and spares from the first loss | saved after 11, and after 8 |
| **All three**, at a load of 200 | saved after 14, and after 7; once at 98% after 16 |

Spares from the first loss were dropped, since every single loss among three nodes would then move the whole factor.

**What is left.** That case still fails now and then, so it stays open. Nodes that die faster than an heir catches up still stop a run, which is then refused as if it had killed them.
An heir still prepares the dataset, and makes the unlisted tiles and a large panel's regions. The Kalman filter is one tile. A gang of unlike CPUs cannot be repaired.

**Test.** `hangs/steady_replacement_of_nodes_gets_a_sound_evaluation_refused`, `hangs/steady_replacement_of_full_nodes_keeps_an_evaluation_from_ending` and `ptg/src/engine/tests.rs`. In the simulator, `a_run_that_outlasts_each_of_its_nodes_ends_with_the_same_bits`, also on full nodes, and all the schedules with many losses, which now use spares.
In `record`, `a_run_is_blamed_only_for_the_deaths_since_it_last_came_further` and `long_work_that_a_death_has_made_start_over_gets_a_gang_that_can_be_repaired`.

Cost: nothing in a calm run. A narrow gang on half-full nodes waits for a joiner, up to 15 s or a quarter of its forecast. One with repeated losses logs up to one entry a second, the command `Headway` of format 18.
