# What nobody asked for costs a point its answer

> An unasked gradient, or kept predictors, got a point refused, stalled or charged 15 quotas. Both are now given up first.

Found by the independent testing of faults and by the review, at 5f7bdd7f. A difference was `over_quota` for its gradient's time. Within 12 bytes a site of the limit, every second point of a fit was `too_large`, or waited for a lost node beside idle ones.

**Cause.** The way back to the plain attempt was taken only after a run's own verdict, and only for the gradient. Admission, the stop for a quota and errors while preparing all passed it by. Each attempt of a row of differences had the whole quota.

**Fix.** Every ending goes through one pure function, and admission hands back what it cannot hold: see [the design](../decisions/neighbours.md). A row must fit one quota as a whole.

**Cost.** At the margin each later point takes one more write, and chooses its own predictors. Where the quota allows a point but neither its gradient nor three attempts, its differences are no longer smoothed: that cannot be done within the quota. A taught point that is refused for its size or accuracy is tried once more from the start.

**Tests.** `hangs/a_gradient_that_nobody_asked_for_gets_a_near_point_stopped`, `hangs/a_queued_near_point_waits_for_the_memory_of_its_gradient`, `hangs/a_later_point_takes_the_spare_node_and_stalls_at_one_loss`, `memory/a_fit_that_just_fits_is_refused_every_second_point`, `memory/a_gradient_that_nobody_asked_for_takes_many_quotas`, and the table in `node/src/sequel.rs`.
