# One row with a large known noise spoiled everything else

**How it showed.** With a standard deviation of 9999 in one row, sound data was refused, a fit ended 650 below the truth, a map's variances were 10% too large,
and an innocent row was called a repeated site.

**Cause.** The matrix's scale, the rounding of its entries and the floor of its pivots all went by the largest diagonal entry.

**Fix.** That came with the work on [unequal noise](../decisions/unequal-noise.md). The scale goes by the usual noise, the rounding of a large diagonal entry counts as a relative change of that
row's noise (Lemma 25), and the multiscale method scales each site. So no row needs a power of two of its own.

A [later run](../runs/checks-of-the-numbers.md) found one more refusal. The mean's first fit took the least noisy twentieth of the rows for sound, or a quarter of few. If more than the rest were flagged, their wild values
left a huge residual. Now [one sound row will do](fewer-sound-rows-than-terms.md) (`test_a_mean_is_fitted_where_all_but_a_few_rows_are_flagged`).
A fit's scales still need three. Fewer cannot be told from a pinned datum among ordinary rows.

**Test.** The four cases in `tests/bugs/numbers` whose names begin with `one_`. And `test_noise_over_twenty_orders_of_magnitude_spoils_nothing` in `tests/test_unequal_noise.py` asks
each method, each product and all double for a log-likelihood, a gradient and predictions, with noise of up to 1e90.

Cost: none.
