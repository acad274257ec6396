# A dry day scored the rows that were set aside

**Found by** a review (K21), and shown by the independent testing of statistics.

**How it showed.** All sound gauges read 0, and five broken ones had a noise of 1e30. Those were scored, for an RMSE of 125.

**Cause.** Rows without any spread gave no variance to hold a noise against.

**Fix** (`optimizer/src/scores.rs`). The variance of their predictions serves, with the wider gap of a million. Rows whose errors are as large as their noise says stay in, since exact dry gauges would otherwise set the wet ones aside. It costs nothing.

**Test.** `numbers/a_dry_day_scores_the_rows_that_are_set_aside`.
