# One small negative reading lets a code for gaps be fitted

**Found** independently, by testing the journal's suspicions.

**How it showed.** -1 beside -0.3 was fitted, and so were heights of -32766.

**Cause.** Only a column's one negative number was doubted.

**Fix.** So is one that far outnumbers the other negatives, and an end that dwarfs the rest. A true one needs `missing none`.

**Test.** `tests/bugs/clients/one_small_negative_reading_lets_a_code_for_gaps_be_fitted.py`.
