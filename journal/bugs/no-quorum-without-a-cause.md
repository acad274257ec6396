# A cluster that was down said only "no quorum"

**Found** by [review](../runs/review-of-the-simulator.md), in two forms. Only a voter at the gate named those that it awaited, so nobody did if the survivors kept running.
And a recovery that named a voter of an earlier release waited without a word, since that voter could not read the snapshot.

**Cause.** A node kept no record of how its calls to the voters had ended.

**Fix.** It keeps the last outcome for each voter (`ledger/src/context/outage.rs`), and its refusal lists them: a refused connection, silence, or a voter that does not take the log.
A voter passes on what others cannot see, such as its own failed disk, by a refusal that every release reads. If all voters answer, the refusal says that, and whether a leader does.

Such a recovery still waits until that voter is upgraded. It has two voters or more so that all is saved twice, and the earlier release cannot keep the new log.

**Cost.** One look into a map of five for each call to a voter.

**Tests.** `hangs/a_cluster_without_a_quorum_does_not_say_why` and `hangs/a_recovery_beside_an_earlier_release_does_not_say_why_it_waits`.
