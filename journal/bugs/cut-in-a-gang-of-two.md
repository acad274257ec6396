# One cut link stops a large evaluation in a gang of two

**How it showed.** From 80,000 sites, the evaluation was refused after three minutes, or crawled and then blamed a node's memory. Found by the independent testing of the journal's suspicions.

**Cause.** The records of the ordered dataset had a detour of their own, through other members of the gang only. They also had their own patience, and never told the leader of a silence.

**Fix.** That detour is gone. Every fetch of a file or a record takes the transport's, as tiles do. If none helps, the member complains to the leader, which takes one of the two out of the gang.

**Test.** `hangs/one_cut_link_in_a_gang_of_two_refuses_an_evaluation`, `hangs/one_cut_link_in_a_gang_of_two_is_taken_for_faulty_memory` and `hangs/a_cut_with_no_way_round_refuses_a_large_evaluation`.

Cost: a fetch from a machine that is off fails after two dials, 3 s, where it took one. A second source is asked meanwhile, as before.
