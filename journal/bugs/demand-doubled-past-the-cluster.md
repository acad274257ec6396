# A retry was refused as too large before it had had the whole cluster

**How it showed.** By reading, and then beside another analyst's map: an evaluation that was stopped for memory asked for twice as much, and was refused if the cluster had less than that.
Found by the audit of 04f2766.

**The cause.** The growth of the demand knew nothing of the cluster. A run on 6 nodes of 10 could be refused, though all 10 would have held it. A run that
others had squeezed out could be refused by its own growth of a tenth.

**The fix.** The node that reports the verdict asks the leader for the members, and cuts the demand to the most that they can hold (`Attempt::within`). The refusal comes only
when an attempt with that much has failed too. A run that was squeezed is tried again with the same demand, up to eight times.

**Test.** `a_retry_asks_for_what_the_cluster_has_before_it_asks_for_too_much`, in `likelihood/src/policy/retry.rs`.

Cost: an evaluation that really is too large has one more attempt, with all the cluster's memory, before it is refused.
