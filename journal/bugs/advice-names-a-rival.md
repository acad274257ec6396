# A blocked recovery named a rival instead of the longest log

> The entry that `cholla recover` adds outranked a survivor's results. Found by the model of recovery.

**How it showed.** In [the model](../decisions/recovery-as-a-function.md), two nodes were recovered, with two results and with one, and a survivor had three.
The survivor blocked the first. Both objected to the second, whose advice named the first.
An operator who followed it would be refused once more or, if the survivor was down by then, lose the third result. That is [an earlier bug](advice-names-a-shorter-log.md) again.

**Cause.** Objectors are ranked by where their logs end. A recovered log ends with the entry that names its voters, under a later term than any survivor has.

**Fix.** Until it has had a leader, such a node gives the last entry that its recovery kept (`ledger/src/recovery/mod.rs`).

**Test.** `without_faults_the_advice_names_the_longest_of_a_rival_and_a_survivor`.

Cost: none.
