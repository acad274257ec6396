# A node that borrowed much work held over half of the sites

**How it showed.** `tests/test_domains.py` allows a node half of 200,000 sites, on a gang of 16. On a busy machine the fullest node had 69,000 to 102,000, so one run in 48 was over that limit.
Found by that test.

**Cause.** An idle node borrowed from three nodes on either side, and loaded the sites round all that it borrowed. Seven shares with their halo can be more than half of sixteen. How much it borrows depends on timing.

**Fix.** It borrows from two on either side. The fullest node then had 57,000 to 77,000, in 48 runs on a busier machine.

**Test.** `test_a_whole_fit_on_sixteen_nodes_stays_within_a_small_memory_and_moves_few_bytes`, which showed it only now and then.

Cost: a slow node has four neighbours that can relieve it, and not six. That was not timed. No answer changes.
