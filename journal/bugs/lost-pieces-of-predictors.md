# A wide gang waited for pieces of its predictors

> Questions about pieces took no way round a cut link, and an heir waited for holders that had left the run. Both are mended. The copies are still on neighbours.

**Found** by the independent testing of faults, and on 250 machines.

| Seen | Cause | Fix |
|---|---|---|
| With one link of a gang of 16 cut, each point stood for 12 s and lost its predictors | `Pieces` and `Predictors` took no relay, and one silent maker discards all pieces | They go round a cut, as files do |
| When three neighbours fell silent, the gang stood still. The attempt then counted as `stuck`, of which three refuse an evaluation | An heir asked the three holders twice, for 3 s each | It gives up half a second after all holders have left the run. The next attempt chooses its own predictors, under the reason `predictors_lost`, which cannot come twice and leads to no refusal |

**Still open.** Three neighbours hold each piece, and lost copies are not replaced. So such a loss still costs an attempt, and the fit's later bits.

**Tests.** `hangs/one_cut_link_costs_a_wide_fit_its_predictors_at_every_point` and `hangs/three_lost_neighbours_stall_a_wide_gang_and_count_as_stuck`.
