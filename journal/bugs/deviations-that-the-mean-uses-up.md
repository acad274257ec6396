# Under REML, repeated rows with unequal known noise could make the nugget's standard error far too small

**How it showed.** Found by a tester of the numbers. Sixty stations had two rows each, one had a precise instrument, and the covariates varied within stations. The nugget's standard error was a tenth of the dense one,
and in other datasets a hundredth. Some searches also ended early.

**Cause.** The rows' deviations from their stations' means add `tr Pi^2 / 2` to the nugget's information. REML took the mean's degrees of freedom evenly from all of them. But nearly all of that sum came from the few precise deviations,
and those are the ones that the mean's coefficients use up.

**Fix.** The deviations are now projected off the mean exactly (`queries/src/deviations.rs`). That also covers unequal noise within a station, and what the projection adds for the other parameters.

**Test.** `test_reml_knows_which_deviations_the_mean_uses_up` in `tests/test_unequal_noise.py`.

Cost: with merged rows a gradient's sums have two more small matrices, and with known noise each station keeps one more number for each term of the mean. The information of such models changes, and so do the last digits of their fits.
