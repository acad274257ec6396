# A replacement was ready before it had its vote

**How it showed.** The checker on three nodes, 30 minutes at 9ca1d6ed, seed 488043: 20 of 23 rules kept. A node retired and came back on an empty disk, and was ready after 0.2 s.
Ten seconds later the power failed and another disk was wiped. The cluster then waited for `cholla recover` to the end of the run. Nothing was lost or wrong.

**Cause.** The three ledgers' files showed it. The newcomer was still a learner, copying the pages of 60,000 results, so the voters were two, and [two voters wait if one loses its disk](../decisions/cluster-identity.md#two-voters-and-an-empty-disk).
`/v1/ready` waited for a node that had been named a voter, but not for one that was about to be. On a short history the gap is under a second, which is why short runs never met it.

**Fix.** While there are fewer than three voters, a node without a vote is not ready. It takes work all the same. The checker is unchanged: it waits for readiness, as a StatefulSet does.

**Test.** `lost-data/a_replacement_is_ready_before_it_has_its_vote.py`.
