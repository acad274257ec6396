# A fit at isotropy tried one point five times, and gave up

**How it showed.** Case 60106351:323 of the search among combinations, an anisotropic fit in a solid, began at its peak and ended unconverged, without its test.
Found by that search.

**Cause.** Round the tip at isotropy, each point that is tried adds a model that should cut off the last step. A point that is far out is doubted so much that it cuts off nothing, so the same step came again.

**Fix.** From the third such setback on, each step is a third as long as it would have been the time before. The rule for ending is unchanged.

**Test.** `test_a_fit_whose_peak_is_the_tip_at_isotropy_converges` in `tests/clients/test_combinations.py`.

Cost: none.
