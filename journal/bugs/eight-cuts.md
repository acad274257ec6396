# An evaluation was refused after eight cuts, though one node could hold it

**How it showed.** Found by review of the promises. No run has met it: it takes a gang that cannot be repaired, and nine exclusions.

**Cause.** Each new gang was as wide as the last, and so had as many links to lose.

**Fix.** After four such restarts an attempt gets as few nodes as can hold it. Work that needs several, and keeps being cut, is still refused as `unavailable`.

**Test.** `an_attempt_that_cuts_keep_starting_over_gets_as_few_nodes_as_can_hold_it`, in `record`.
