# A variance of 0 was tested at 0.28

**Found by.** Independent testing of the numerics, and of the journal's suspicions.

**How it showed.** Beside large effects, the true hypothesis `variance=0` got p = 1e-22. A nested fit in time did not say that its sites look uncorrelated.

**Cause.** Zero stood for 1e-8 of the values' mean square, nearly all of which the effects made. The warning went by a bound, which a climb does not reach where the likelihood is level.

**Fix.** The least variance is also at most a thousandth of the median squared difference of neighbouring rows within a level, over the number of rows. The warning goes by the correlation of the closest sites.

**Test.** `fits/a_test_of_no_field_is_made_at_another_variance`, `fits/a_nested_fit_in_time_does_not_say_that_its_sites_are_uncorrelated`.

Cost: one more ordering of the sites for a test, an interval or a nested fit.
