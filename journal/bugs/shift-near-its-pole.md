# The shift's interval missed the truth in one fit of four

**Found by.** Independent testing of the journal's suspicions.

**How it showed.** Where the logarithms vary by 4, the 95% interval of the shift ended below the truth in about a quarter of the datasets.

**Cause.** The likelihood has a pole where the least value loses its logarithm. Such an estimate has climbed it, so the least value acts as a threshold, and the ratio is not chi-squared with one degree of freedom.

**Fix.** A test of a larger shift, and the interval's upper end, allow for 0.8 of what the least value's Jacobian has gained against the next value's, and up to 1 more (`Shifts::allowance`). That share is from simulation, and is no theorem. An allowance below 0.3 is dropped, so usual fits are as before.

**Test.** `fits/the_interval_of_a_shift_misses_the_truth_in_one_fit_of_four`, and the scenes `shift_skewed` of the [calibration](../runs/calibration.md).

Cost: such intervals are wider.
