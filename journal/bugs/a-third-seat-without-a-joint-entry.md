# One old disk denied saved results after a third voter had returned

**Found** by the simulator, while a scene for [a move amid a change](one-of-two-voters-moves.md) waited for an entry with two sets of voters that never came. It was then shown on real nodes, in three runs of three, one of them with 5f7bdd7f.

**How it showed.** A and B vote, and C returns. B leads, and logs the three voters just after A has died. B and C commit that and go on. Later B comes back on an old disk beside A, while C is down.
Neither log has C's seat, both of two voters have answered, and the gate opens. All that B and C had saved is denied. That is one bad disk, which the cluster must outlive.

**Cause.** [The gate's model](../decisions/small-clusters.md#the-model) has every change go through an entry that names both sets, which a majority of the old set must take. openraft leaves that entry out where the two sets' majorities always meet, as between two voters and three.
That is safe while disks remember. It lets a change be committed with only one of the two old voters, and that one's disk may forget it.

**Fix.** The leader appends the joint entry itself (`change_voters` in `ledger/src/leader/voters.rs`), so the real changes are those that the model checks.
The other option was a gate that also waits for every learner. It would keep a cluster down for a node that died before it ever voted.

**Cost.** One more entry for such a change. If one of two voters dies amid it, the cluster waits for that one, as it would have a moment earlier. A leader of an earlier release still takes the short way.

**Tests.** `lost-data/a_voter_that_missed_a_third_seat_vouches_for_an_old_disk`, and the scene `unheard_return`: 20 of CI's 20 seeds fail without the fix.
