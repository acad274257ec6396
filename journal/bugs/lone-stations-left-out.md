# A clustered panel with gaps could not be validated

**How it showed.** In independent testing of an analyst's work, `cholla validate` refused 2,100 stations in 40 towns as `inaccurate`, once a tenth of the rows were missing.

**Cause.** The guess was that the largest town's windows were too narrow. They were fine. The wide bounds, up to 18% of a row's precision, were in blocks that span several towns.
A window chose its halo of gaps by the mean precision of its block's rows, which the towns set. A lone station's is far smaller, and the error goes with the square of that ratio.
Splitting cells or keeping moments a hundred times more readily left the worst bound as it was. A hundredth of the halo's budget took it to 0.3%.

**Fix.** A window for rows that are left out goes by the least precision in its block (`kronecker/src/windows.rs`). All 11,336 rows are then predicted. One has a bound of 1.4%, and the usual warning.

**Test.** `tests/bugs/numbers/a_clustered_panel_with_gaps_cannot_be_validated.py`.
