# A prediction was refused for digits that it could do without

**How it showed.** With no nugget, a prediction among 4,000 sites was `too_large` on a node of 384 MiB, where 555d46dc answered. Found by independent testing of the fixes.

**Cause.** Where rounding may spoil a variance next to zero, the prediction is made again in double-double. That was asked for whether or not the cluster could hold it.

**Fix.** An attempt can name a substitute (`likelihood/src/policy/retry.rs`). The node that hands in the verdict takes it if the attempt fits neither the members' memory nor the quota of seconds.
Here the substitute is the attempt that passed. It answers with its bounds and a warning, as it does above 10,000 sites, where there is no double-double.

**Cost.** That attempt runs twice. To carry its answer along would have put a whole prediction into the ledger's queue.

**Test.** `tests/bugs/numbers/a_prediction_is_refused_for_digits_that_do_not_fit.py` holds the answer against that of a large node, within its bounds.
