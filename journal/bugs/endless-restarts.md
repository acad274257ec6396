# Work that started again without limit

**How it showed.** Found by reading, in the audit of 04f2766.

**Cause.** A node counts as one loss however often it dies, and losses during an outage do not count at all. So an evaluation that needed a dying node, or that itself killed a whole quorum, ran again for ever.
A search for a starting point gave way to runs after a grace that doubled without limit.

**Fix.** The ledger counts how often an evaluation has started over because nodes died, pardoned or not. At eight the leader refuses it as `unavailable`. That is a decision in the log, and no rule of the state,
so an old log replays as it did. With a [spare node](spare-node.md), few evaluations need a dying one at all.
One whose repairs keep running out of memory ends as `unavailable` too, and not as `too_large`.

A search's grace stops at 512 s. One that is still in a run's way then is refused as `unavailable`, and its driver tries again for a limited time.

**Tests.** `test_an_evaluation_under_which_the_cluster_dies_again_and_again_is_refused`, `an_evaluation_whose_nodes_keep_dying_is_refused_in_the_end`, and `a_chore_that_keeps_runs_waiting_is_refused_in_the_end`, which checks only the series of graces.

Cost: an innocent evaluation that lives through eight outages has to be submitted again. A fit does that by itself, up to 20 times, so one that kills its nodes still does so often before it fails. A search that takes over 512 s can fail on a node
whose memory runs keep wanting.
