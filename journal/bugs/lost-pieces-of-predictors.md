# A wide gang waited for pieces of its predictors

> Questions about pieces took no way round a cut link, an heir waited for holders that had left the run, and all copies of a piece were on three neighbours.

**Found** by the independent testing of faults, by the review, and on 250 machines.

| Seen | Cause | Fix |
|---|---|---|
| With one link of a gang of 16 cut, each point stood for 12 s and lost its predictors | `Pieces` and `Predictors` took no relay, and one silent maker discards all pieces | They go round a cut, as files do |
| When three neighbours fell silent, the gang stood still. The attempt then counted as `stuck`, of which three refuse an evaluation | An heir asked the three holders twice, for 3 s each | A node is waited for only until half a second after it has left the run. If a piece is lost, the next attempt chooses its own predictors, under the reason `predictors_lost`, which cannot come twice and leads to no refusal |
| A split in halves cost five fits of six their predictors, and waits of 38 to 58 s | Half the cluster takes all three neighbours of one piece in eight | Each piece also has copies beside a majority of the voters, and young runs start again at once ([the decision](../decisions/splits.md)) |
| The sixth lost them at its next point, with no further fault | Its repair had read a piece from a member that had once borrowed it, and was not listed | The gang is asked after the holders |
| By reading: lost copies were never replaced, and a copy that failed was not made elsewhere | | After an answer, if the members or the voters have changed, each piece is shared again and the labels are handed out anew. Another node is asked for a copy after half a second |
| By reading: a maker that was lost between its last task and the verdict held the answer up for 12 s, and cost all pieces | Only the maker was asked | Its heir makes the piece again and is asked instead, for up to 15 s. No test reaches that short window |
| Our first far copies left a voter's zone if the gang was over eight times as large as that (the independent testing of this fix) | They were limited to eight on a node | A named zone takes 64 for each of its nodes |

**Cost.** Three more copies of each piece, of about 60 kB at 800,000 sites, which nobody waits for. One short read of the leader for each fit every five seconds at most.

**What is left.** A loss that follows no named zones, such as a random half of the nodes, still takes all six copies of one piece in 64. That costs an anchor, and the fit's later bits.

**Tests.** `hangs/one_cut_link_costs_a_wide_fit_its_predictors_at_every_point`, `hangs/three_lost_neighbours_stall_a_wide_gang_and_count_as_stuck`, `hangs/a_split_costs_a_wide_fit_its_predictors`, and those of `node/src/anchors/spread.rs`.
