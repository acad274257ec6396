# Small variances by the whole factor were far off

**How it showed.** Below 6,000 sites, and with no nugget, the variances beside the data's sites were up to 77% off, either way. Nothing warned. Suspected by the audit of 04f2766, and shown by the [checks of the numbers](../runs/checks-of-the-numbers.md).

**Cause.** That route held a variance only to 1e-4 of the field's. It was within its reported bound, which is one absolute number for all sites.

**Fix.** The factor's part of each site's bound is also held to what a map allows: 1% of that variance, or of 1e-7 of the field's. If it misses, the evaluation is made once more with a budget that is so much
smaller. The part for rounding is left out of this. It is a worst case, which all double would not lower, and it was many thousand times the true error.

**Test.** `tests/bugs/numbers/small_variances_by_the_whole_factor_are_far_off.py`.

Cost: a second, more precise attempt where some variance is below about a thousandth of the field's. With `--method cholesky` on many sites, that takes more memory than the first.
