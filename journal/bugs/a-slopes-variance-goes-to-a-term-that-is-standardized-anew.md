# A slope's variance goes to a term that is standardized anew

**Found** by the independent testing of the clients.

**How it showed.** In Python and R, a slope of `scale(raster)` was standardized on the later rows. Variances were up to 2.6 times too large.

**Cause.** The record had only the slopes' names.

**Fix.** It has `slope_bases`. A map of later rows keeps the fit's centre and spread for such a term, and a likelihood refuses. See [the design](../decisions/terms.md).

**Cost.** Python uploads the later rows again for each such map.

**Test.** `tests/bugs/clients/a_slopes_variance_goes_to_a_term_that_is_standardized_anew.py`.
