# A `cholla up` that is killed while it founds never starts again

**How it showed.** Found by independent testing of the operator's tools. Each later try said that the node has no cluster's key.

**Cause.** The kill left a draft in the first folder, and a cluster was founded only in wholly empty ones.

**Fix.** A folder with nothing but drafts is new.

**Test.** `hangs/cholla_up_that_is_killed_while_it_founds_never_starts_again`.
